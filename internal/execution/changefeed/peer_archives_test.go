package changefeed

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// getReplicaPath returns the path of this replica's subdirectory of archiveDirectory.
func (f *fixture) getReplicaPath(archiveDirectory string) string {
	return filepath.Join(archiveDirectory, filepath.Base(f.archive.String()))
}

// reportPeerArchives lists the archive while a peer reports its subdirectory of each of archiveDirectories.
func (f *fixture) reportPeerArchives(archiveDirectories ...string) {
	var paths []string
	for _, directory := range archiveDirectories {
		paths = append(paths, filepath.Join(directory, "peer"))
	}
	f.feed.options.GetPeerArchivePaths = func() []string { return paths }
	f.feed.MaintainArchive()
}

func TestPathsOfAPeerAreImportedInItsOrder(t *testing.T) {
	f, earlierPath := newFixtureWithUnknownArchive(t)
	first, second := t.TempDir(), t.TempDir()
	expectedPaths := []string{f.getReplicaPath(first), f.getReplicaPath(second), f.archive.String()}
	for _, path := range expectedPaths[:2] {
		require.NoError(t, os.CopyFS(path, os.DirFS(earlierPath)))
	}
	f.reportPeerArchives(first, second)
	if paths := f.feed.GetStatus().ArchivePaths; !slices.Equal(paths, expectedPaths) {
		t.Fatalf("the paths are %q, expected %q", paths, expectedPaths)
	}
}

// checkImportAfterTrusts returns the result of checkOldestChanges for a replica whose earlier archive only a peer
// names, and precedes trustCount successor histories.
func checkImportAfterTrusts(t *testing.T, trustCount uint64) error {
	f, earlierPath := newFixtureWithMovedArchive(t)
	for nonce := range trustCount {
		store := f.Source.Storage
		successorID := wire.NewHistoryID(nonce+1, store.GetHistoryID(), f.State.Head.Checksum)
		require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
		f.restartAfterPowerLoss()
		f.recycleOp(f.State.Head.Op+1, true)
	}
	f.requireStream(1)
	first := t.TempDir()
	require.NoError(t, os.Rename(earlierPath, f.getReplicaPath(first)))
	f.removeArchiveRecords()
	require.NoError(t, f.archive.Remove(storage.EarlierPathsFileName))
	f.restartAfterPowerLoss()
	f.reportPeerArchives(first)
	return f.checkOldestChanges()
}

func TestNewDiskImportsAnArchiveBeforeTwoTrusts(t *testing.T) {
	require.NoError(t, checkImportAfterTrusts(t, 1))
	require.NoError(t, checkImportAfterTrusts(t, 2))
}

func TestEventLogDoesNotOmitAnEarlierPerMachineArchive(t *testing.T) {
	f, earlierPath := newFixtureWithUnknownArchive(t)
	f.reopenKeepingUnarchivedOps()
	ownDirectory, peerDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(peerDirectory, "peer"), os.DirFS(earlierPath)))
	require.NoError(t, os.Rename(earlierPath, f.getReplicaPath(ownDirectory)))
	f.reportPeerArchives(peerDirectory)
	violation := f.checkOldestChanges()

	f.reportPeerArchives(ownDirectory)
	f.requireStream(1)
	require.NoError(t, violation)
}

// The newer of two earlier directories becomes the older in the list if a second peer reports it later.
func TestPruneAppliesToEachEarlierDirectoryInAnyOrder(t *testing.T) {
	f, earlierPath := newFixtureWithUnknownArchive(t)
	first, second := t.TempDir(), t.TempDir()
	require.NoError(t, os.Rename(earlierPath, f.getReplicaPath(first)))
	require.NoError(t, os.CopyFS(f.getReplicaPath(second), os.DirFS(f.archive.String())))
	marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: f.State.Head.Op}
	require.NoError(t, marker.CreateFile(vfs.NewArchiveFileSystem(f.getReplicaPath(second))))
	f.reportPeerArchives(first)
	f.requireStream(1)
	f.reportPeerArchives(first, second)
	if oldestOp := f.feed.GetOldestOp(); oldestOp == 1 {
		t.Fatalf("the oldest op is 1 after a prune up to op %d", marker.Op)
	}
}
