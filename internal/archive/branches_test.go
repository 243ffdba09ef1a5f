package archive

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// archiveAbandonedBranch returns an archive whose log equals that of a fixture with seed 1 up to commonOp. It has 10
// further ops, and a checkpoint among those.
func archiveAbandonedBranch(t *testing.T, commonOp uint64) vfs.FileSystem {
	f := newArchivingFixture(t, 1, 1<<30, vfs.NewArchiveFileSystem(t.TempDir()))
	f.CommitPrepares(int(commonOp))
	f.HasOnlyLookups = true
	f.CommitPrepares(5)
	require.NoError(t, f.Source.Storage.ArchiveCheckpoint(t.Context(), f.WriteCheckpoint(), f.GetStore(), 0))
	f.CommitPrepares(5)
	f.Source.Storage.Log.MarkCommitted(f.State.Head.GetPosition())
	f.Source.Storage.Log.FlushArchive()
	return f.Archive
}

// newFixtureWithAbandonedBranch returns a replica that has archived an abandoned branch after commonOp, and has
// continued after a state transfer. The archive at peerPath has the whole log.
func newFixtureWithAbandonedBranch(t *testing.T, commonOp uint64, isForked bool) (_ *fixture, peerPath string) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	if store := f.Source.Storage; isForked {
		f.CommitPrepares(int(commonOp))
		metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(1, store.GetHistoryID(), 0)}
		head := f.State.Head.GetPosition()
		metadata.ForkRecord.AddFork(wire.Fork{ParentID: store.GetHistoryID(), Head: head, Common: head})
		require.NoError(t, store.WriteMetadata(metadata))
	}
	f.RecycleOp(100, true)
	peerPath = t.TempDir()
	require.NoError(t, os.CopyFS(peerPath, os.DirFS(f.Archive.String())))
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	for _, file := range files {
		if file.FirstOp < 50 {
			require.NoError(t, f.Archive.Remove(file.GetName()))
		}
	}
	abandonedPaths, err := filepath.Glob(archiveAbandonedBranch(t, commonOp).String() + "/*-0*")
	require.NoError(t, err)
	for _, path := range abandonedPaths {
		require.NoError(t, os.Rename(path, filepath.Join(f.Archive.String(), filepath.Base(path))))
	}
	f.RestartAfterPowerLoss()
	return f, peerPath
}

func TestFeedOmitsTheAbandonedBranchOfAForkBeforeAGap(t *testing.T) {
	const commonOp = 13
	f, _ := newFixtureWithAbandonedBranch(t, commonOp, true)
	actual, err := f.ReadToEnd("1")
	if expected := bytes.Join(f.Expected[:commonOp], nil); !bytes.Equal(actual, expected) || err == nil {
		t.Fatalf("the stream ends with %v after %d bytes, expected an error after %d", err, len(actual), len(expected))
	}
}

// Version 0.4 recorded no fork. Without a second copy, its abandoned branch looks like intact files before a gap, so
// the operator must move it away.
func TestUnrecordedBranchBeforeAGapIsServedUpToTheGap(t *testing.T) {
	const commonOp = 13
	f, _ := newFixtureWithAbandonedBranch(t, commonOp, false)
	actual, err := f.ReadToEnd("1")
	if common := bytes.Join(f.Expected[:commonOp], nil); len(actual) <= len(common) || err == nil {
		t.Fatalf("the stream ends with %v after %d bytes, expected an error after more than %d", err, len(actual),
			len(common))
	}
}

func TestFeedOmitsAnAbandonedBranchOfItsHistory(t *testing.T) {
	const commonOp = 13
	f, peerPath := newFixtureWithAbandonedBranch(t, commonOp, false)
	f.manager.options.PeerArchives = storetest.NewStores(vfs.NewArchiveFileSystem(peerPath))
	for _, firstOp := range []uint64{commonOp + 1, 1, commonOp + 7, commonOp + 11} {
		f.RequireStream(firstOp)
	}
}

func TestSuccessorHistoryServesTheSurvivingOpsOfItsPredecessors(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.RecycleOp(1, true)
	peerArchives := storetest.NewStores(archiveAbandonedBranch(t, f.State.Head.Op))
	for nonce := range uint64(2) {
		store := f.Source.Storage
		successorID := wire.NewHistoryID(nonce, store.GetHistoryID(), f.State.Head.Checksum)
		require.NoError(t, store.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: successorID}))
		for _, op := range []uint64{1, f.State.Head.Op + 20} {
			f.RecycleOp(op, true)
			f.RestartAfterPowerLoss()
			f.manager.options.PeerArchives = peerArchives
			if oldestOp := f.Feed.GetOldestOp(); oldestOp != 1 {
				t.Fatalf("the oldest op is %d, expected 1", oldestOp)
			}
			f.RequireStream(1)
		}
	}
}

func TestRestoreToAnOpBeforeTheFilesOfAForkKeepsThoseOfItsPredecessor(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.RecycleOp(10, true)
	forkID := wire.NewForkHistoryID(1, f.Source.Storage.GetHistoryID(), 0)
	require.NoError(t, f.Source.Storage.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: forkID}))
	f.RecycleOp(f.State.Head.Op+1, true)
	objects := NewListing(nil)
	_, err := objects.AddStore(f.GetStore())
	require.NoError(t, err)

	restored := catalog.OpRange{FirstOp: 1, LastOp: 5}
	earlier := newCoverage(objects.GetHistory(forkID).SelectRestoredOps(restored.LastOp, &catalog.Catalog{}, nil))
	if missing := catalog.SubtractOpRanges([]catalog.OpRange{restored}, earlier.Ranges); len(missing) > 0 {
		t.Errorf("the restored history lacks %v", missing)
	}
}

// A fork archives only the ops that the logs of its replicas still have, and the restored catalog lacks the fork.
func TestRestoreToAnOpBeforeAForkKeepsTheOpsOfEachPredecessor(t *testing.T) {
	const restoredOp = 20
	kept, abandoned := newFixture(t, 1, 1<<30), newFixture(t, 1, 1<<30)
	kept.CommitPrepares(40)
	abandoned.CommitPrepares(12)
	abandoned.HasOnlyLookups = true
	abandoned.CommitPrepares(18)
	for name, test := range map[string]struct {
		// filesByHistory holds the first and the last op of each file. Each history is a fork of the previous one.
		filesByHistory [][][2]uint64
		// isEndRecorded is false for a restored log whose rules have no catalog.
		isEndRecorded, isFirstAbandoned bool
		expectedLastOp                  uint64
	}{
		"a gap in the fork's files": {[][][2]uint64{{{1, 30}}, {{5, 10}, {25, 40}}}, false, false, restoredOp},
		"no overlap":                {[][][2]uint64{{{1, 22}}, {{31, 40}}}, true, false, restoredOp},
		"no file of the fork":       {[][][2]uint64{{{1, 30}}, nil}, true, false, restoredOp},
		"two forks":                 {[][][2]uint64{{{1, 6}}, {{5, 9}, {13, 30}}, {{10, 12}}}, true, false, restoredOp},
		"a filled gap":              {[][][2]uint64{{{1, 4}, {9, 22}}, {{3, 9}}, {{31, 40}}}, true, false, restoredOp},
		"an abandoned branch":       {[][][2]uint64{{{1, 30}}, {{5, 12}, {35, 40}}}, true, true, 12},
	} {
		store, id := objectstore.NewDirectory(vfs.NewMemoryFileSystem(32, 0)), wire.HistoryID{1}
		for index, files := range test.filesByHistory {
			source := kept
			if index > 0 {
				id = wire.NewForkHistoryID(1, id, 0)
			} else if test.isFirstAbandoned {
				source = abandoned
			}
			for _, ops := range files {
				prepares := source.Prepares[ops[0]-1 : ops[1]]
				file := storage.NewArchiveFile(id, prepares)
				require.NoError(t, file.Upload(store, storage.ArchiveOrigin{}, prepares, nil))
			}
		}
		objects, committed := NewListing(nil), &catalog.Catalog{}
		_, err := objects.AddStore(store)
		require.NoError(t, err)
		if test.isEndRecorded {
			committed.Histories = []catalog.History{
				{ID: id, LastOp: restoredOp, LastChecksum: kept.Prepares[restoredOp-1].Checksum, IsRestored: true},
			}
		}
		files := objects.GetHistory(id).SelectRestoredOps(restoredOp, committed, nil).Files
		actual := GetRanges(storage.TruncateFiles(files, restoredOp))
		if !slices.Equal(actual, []catalog.OpRange{{FirstOp: 1, LastOp: test.expectedLastOp}}) {
			t.Errorf("%s: the restored history has %v, expected ops 1 to %d", name, actual, test.expectedLastOp)
		}
	}
}

func TestMarkerOfAPrunedCopyHidesNoOpOfAPredecessor(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.RecycleOp(10, true)
	forkID := wire.NewForkHistoryID(1, f.Source.Storage.GetHistoryID(), 0)
	require.NoError(t, f.Source.Storage.WriteMetadata(storage.Metadata{WasVerified: true, HistoryID: forkID}))
	markedOp := f.State.Head.Op + 1
	f.RecycleOp(markedOp, true)
	require.NoError(t, storage.StartMarker{HistoryID: forkID, Op: markedOp}.CreateFile(f.GetStore()))
	f.RestartAfterPowerLoss()
	f.Source.Storage.Log.SetCatalog(&catalog.Catalog{}, true)
	f.Feed.MaintainArchive()
	f.RequireStream(1)
}

// The store has the majority's log, and the fixture is the diverged replica.
func TestKnownBugDivergedReplicaUploadsACheckpointToAContradictingStore(t *testing.T) {
	const commonOp = 2
	f := newArchivingFixture(t, 1, 1<<30, vfs.NewArchiveFileSystem(t.TempDir()))
	f.CommitPrepares(400)
	f.FlushAndCheckpoint()
	log := f.Source.Storage.Log
	log.MarkCommitted(f.State.Head.GetPosition())
	log.FlushArchive()

	lostFiles, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	for _, file := range lostFiles {
		require.NoError(t, f.Archive.Remove(file.GetName()))
	}
	majorityPaths, err := filepath.Glob(archiveAbandonedBranch(t, commonOp).String() + "/*-0*")
	require.NoError(t, err)
	for _, path := range majorityPaths {
		require.NoError(t, os.Rename(path, filepath.Join(f.Archive.String(), filepath.Base(path))))
	}
	expected, err := storage.ListArchivedCheckpoints(f.GetStore())
	require.NoError(t, err)
	log.FlushArchive()
	if archiveError := log.GetStatus().ArchiveError; !strings.Contains(archiveError, "contradicts the log") {
		t.Fatalf("ArchiveError is %q, expected a contradiction", archiveError)
	}

	f.Feed.MaintainArchive()
	actual, err := storage.ListArchivedCheckpoints(f.GetStore())
	require.NoError(t, err)
	var violation error
	if !slices.Equal(actual, expected) {
		violation = fmt.Errorf("the store has the checkpoints %v, expected %v", actual, expected)
	}
	knownbug.ExpectFailure(t, violation)
}
