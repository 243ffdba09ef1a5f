package changefeed

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newFixtureWithMovedArchive returns a replica whose first ops are only in the directory at earlierPath.
func newFixtureWithMovedArchive(t *testing.T) (_ *fixture, earlierPath string) {
	earlierPath = t.TempDir()
	archive := &struct{ vfs.FileSystem }{vfs.NewArchiveFileSystem(earlierPath)}
	f := newArchivingFixture(t, 1, 64<<10, archive)
	f.recycleOp(1, true)
	archive.FileSystem = vfs.NewArchiveFileSystem(t.TempDir())
	for range 2 {
		f.restartAfterPowerLoss()
		f.recycleOp(f.State.Head.Op, true)
	}
	return f, earlierPath
}

func TestFeedReadsTheEarlierArchiveDirectoryUntilAPrune(t *testing.T) {
	f, _ := newFixtureWithMovedArchive(t)
	if oldestOp := f.feed.GetOldestOp(); oldestOp != 1 {
		t.Fatalf("the oldest op is %d, expected 1", oldestOp)
	}
	f.requireStream(1)
	marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: f.State.Head.Op}
	require.NoError(t, marker.CreateFile(f.archive))
	listing, err := f.feed.archive.list()
	require.NoError(t, err)
	if listing.directoryCount != 1 {
		t.Errorf("%d directories have log files after the prune, expected 1", listing.directoryCount)
	}
}

func TestUnreadableEarlierArchiveFailsTheStreamUntilItIsForgotten(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	require.NoError(t, errors.Join(os.RemoveAll(earlierPath), os.Symlink(earlierPath, earlierPath)))
	f.restartAfterPowerLoss()
	_, err := f.readToEnd("oldest")
	require.ErrorText(t, err, "archive-directories")
	require.NoError(t, f.FileSystem.Remove("archive-directories"))
	require.NoError(t, f.FileSystem.SyncDirectory())
	f.restartAfterPowerLoss()
	f.requireStream(f.feed.GetOldestOp())
}

func TestMissingEarlierArchiveFailsTheStreamUntilItReturns(t *testing.T) {
	for _, leavesMountPoint := range []bool{false, true} {
		f, earlierPath := newFixtureWithMovedArchive(t)
		unmountedPath := t.TempDir() + "/unmounted"
		require.NoError(t, os.Rename(earlierPath, unmountedPath))
		if leavesMountPoint {
			require.NoError(t, os.Mkdir(earlierPath, 0o700))
		}
		for range 2 {
			f.restartAfterPowerLoss()
			_, err := f.readToEnd("oldest")
			require.ErrorText(t, err, "archive-directories")
			f.feed.MaintainArchive()
		}
		require.NoError(t, errors.Join(os.RemoveAll(earlierPath), os.Rename(unmountedPath, earlierPath)))
		f.now = f.now.Add(archiveListingInterval)
		f.feed.MaintainArchive()
		if status := f.feed.GetStatus(); status.Error != "" || status.OldestOp != 1 {
			t.Errorf("the status is %+v after the directory has returned, expected op 1 and no error", status)
		}
		f.requireStream(1)
	}
}

func TestEarlierArchiveMayBeDeletedAfterItsFilesAreMoved(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	files, err := storage.ListArchive(vfs.NewArchiveFileSystem(earlierPath))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.Rename(filepath.Join(earlierPath, file.GetName()),
			filepath.Join(f.archive.String(), file.GetName())))
	}
	require.NoError(t, os.RemoveAll(earlierPath))
	f.restartAfterPowerLoss()
	f.feed.MaintainArchive()
	f.requireStream(1)

	require.NoError(t, f.archive.Remove(files[0].GetName()))
	f.restartAfterPowerLoss()
	if oldestOp := f.feed.GetOldestOp(); oldestOp <= files[0].LastOp {
		t.Fatalf("the oldest op is %d, expected one after the deleted op %d", oldestOp, files[0].LastOp)
	}
	f.requireStream(f.feed.GetOldestOp())
}

func TestReplacedDiskLearnsTheEarlierArchiveFromTheCurrentOne(t *testing.T) {
	f, _ := newFixtureWithMovedArchive(t)
	require.NoError(t, errors.Join(f.FileSystem.Remove(archivePathsFileName),
		f.FileSystem.Remove(archiveRecordFileName), f.FileSystem.SyncDirectory()))
	for range 2 {
		f.restartAfterPowerLoss()
		f.requireStream(1)
		f.feed.MaintainArchive()
	}
}

func TestLogThatKeepsItsOpsNeedsTheArchiveOfItsRecycledOps(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	openWithoutArchive := func() error {
		options := f.feed.options
		options.Archive = nil
		_, err := Open(options)
		return err
	}
	f.commitPrepares(10)
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, openWithoutArchive())

	f = newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	require.NoError(t, openWithoutArchive())
	f.reopenKeepingUnarchivedOps()
	require.ErrorText(t, openWithoutArchive(), "archive_directory is not set")
	require.NoError(t, f.FileSystem.Remove(archivePathsFileName))
	require.NoError(t, openWithoutArchive())
}

func TestCorruptListOfArchivesIsRecoveredFromItsCopy(t *testing.T) {
	for _, content := range []string{"\x0f\xbbPLOGMETA\n", "\x00"} {
		f, earlierPath := newFixtureWithMovedArchive(t)
		require.NoError(t, storage.ReplaceFile(f.FileSystem, archivePathsFileName, []byte(content)))
		for range 2 {
			f.restartAfterPowerLoss()
			f.feed.MaintainArchive()
			if paths := f.feed.archive.earlier.paths; !slices.Equal(paths, []string{earlierPath}) {
				t.Fatalf("the earlier paths are %q, expected %q", paths, earlierPath)
			}
			f.requireStream(1)
		}
	}
}

func TestStartMarkerOfARestoreIsNoPrune(t *testing.T) {
	lineage := changestream.Lineage{{ID: wire.HistoryID{2}, LastOp: 89}, {ID: wire.HistoryID{1}, LastOp: 49}}
	for startOps, expectedOp := range map[[3]uint64]uint64{
		{90, 50, 0}: 0, {0, 0, 0}: 0, {95, 50, 0}: 95, {90, 60, 20}: 60, {90, 50, 20}: 20, {90, 99, 0}: 89,
	} {
		listing := archiveListing{startOp: startOps[0], startOps: map[wire.HistoryID]uint64{
			{2}: startOps[1], {1}: startOps[2],
		}}
		if op := listing.findPrunedOp(lineage); op != expectedOp {
			t.Errorf("the pruned op is %d for the start markers %v, expected %d", op, startOps, expectedOp)
		}
	}
}

func TestDeletedEarlierArchiveStaysToleratedInASuccessorHistory(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	store := f.Source.Storage
	marker := storage.StartMarker{HistoryID: store.GetHistoryID(), Op: f.State.Head.Op}
	require.NoError(t, errors.Join(marker.CreateFile(f.archive), os.RemoveAll(earlierPath)))
	f.recycleOp(marker.Op, true)
	successorID := wire.NewHistoryID(1, marker.HistoryID, f.State.Head.Checksum)
	require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
	f.restartAfterPowerLoss()
	f.feed.MaintainArchive()
	if status := f.feed.GetStatus(); status.Error != "" {
		t.Fatalf("the feed has error %q, expected none", status.Error)
	}
	f.requireStream(marker.Op + 1)
}

func TestPathOfAPeerIsImportedOnceAndOnlyWithOpsOfThisLog(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	importedPath := filepath.Join(t.TempDir(), filepath.Base(f.archive.String()))
	require.NoError(t, errors.Join(os.Rename(earlierPath, importedPath), f.FileSystem.Remove(archiveRecordFileName),
		f.archive.Remove(storage.EarlierPathsFileName)))
	peerPaths := []string{filepath.Join(t.TempDir(), "peer"), filepath.Join(filepath.Dir(importedPath), "peer")}
	for _, expectedPaths := range [][]string{{importedPath, f.archive.String()}, {f.archive.String()}} {
		require.NoError(t, errors.Join(f.FileSystem.Remove(archivePathsFileName), f.FileSystem.SyncDirectory()))
		f.restartAfterPowerLoss()
		f.feed.MaintainArchive()
		f.feed.options.GetPeerArchivePaths = func() []string { return peerPaths }
		f.feed.MaintainArchive()
		if paths := f.feed.GetStatus().ArchivePaths; !slices.Equal(paths, expectedPaths) {
			t.Fatalf("the paths are %q, expected %q", paths, expectedPaths)
		}
	}
}
