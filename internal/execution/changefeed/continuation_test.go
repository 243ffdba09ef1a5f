package changefeed

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// requireContinuedOp expects no marker in path if expectedOp is 0.
func requireContinuedOp(t *testing.T, path string, expectedOp uint64) {
	t.Helper()
	names, err := filepath.Glob(path + "/*.continued")
	require.NoError(t, err)
	var marker storage.ContinuationMarker
	for _, name := range names {
		marker, _ = storage.ParseContinuationMarkerName(filepath.Base(name))
	}
	if len(names) > 1 || marker.Op != expectedOp {
		t.Fatalf("the markers are %v, expected op %d", names, expectedOp)
	}
}

func (f *fixture) commitAndMarkContinuation(writer *continuationWriter) {
	f.commitPrepares(2)
	f.Source.Storage.Log.MarkCommitted(f.State.Head.GetPosition())
	f.Source.Storage.Log.FlushArchive()
	require.NoError(f.t, f.feed.markContinuation(writer, false))
}

func TestEarlierArchiveIsMarkedOnceItIsMountedAndAgainBeyondAPeer(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	writer, unmountedPath := f.feed.newContinuationWriters()[0], t.TempDir()+"/unmounted"
	require.NoError(t, os.Rename(earlierPath, unmountedPath))
	require.NoError(t, os.Mkdir(earlierPath, 0o700))
	f.commitAndMarkContinuation(writer)
	require.NoError(t, os.Remove(earlierPath)) // It fails unless the mount point is empty.
	require.NoError(t, os.Rename(unmountedPath, earlierPath))
	f.commitAndMarkContinuation(writer)
	markedOp := f.State.Head.Op
	f.now = f.now.Add(archiveListingInterval)
	f.commitAndMarkContinuation(writer)
	requireContinuedOp(t, earlierPath, markedOp)

	peer := vfs.NewArchiveFileSystem(filepath.Join(filepath.Dir(earlierPath), "replica-2"))
	file := storage.ArchiveFile{HistoryID: f.Source.Storage.GetHistoryID(), FirstOp: 1, LastOp: f.State.Head.Op}
	require.NoError(t, peer.SyncDirectory())
	require.NoError(t, storage.CreateEmptyFile(peer, file.GetName()))
	f.now = f.now.Add(archiveListingInterval)
	f.commitAndMarkContinuation(writer)
	requireContinuedOp(t, earlierPath, f.State.Head.Op)
}

func TestArchiveIsMarkedAfterItsRemovalButNotUnderAnotherPath(t *testing.T) {
	path, linkPath := t.TempDir(), t.TempDir()+"/link"
	archive := &struct{ vfs.FileSystem }{vfs.NewArchiveFileSystem(path)}
	f := newArchivingFixture(t, 1, 1<<30, archive)
	require.NoError(t, os.Symlink(path, linkPath))
	archive.FileSystem = vfs.NewArchiveFileSystem(linkPath)
	f.restartAfterPowerLoss()
	f.commitAndMarkContinuation(f.feed.newContinuationWriters()[0])
	requireContinuedOp(t, path, 0)

	f.feed.options.Archive = nil
	f.commitPrepares(1)
	require.NoError(t, f.feed.markContinuation(f.feed.newContinuationWriters()[1], true))
	requireContinuedOp(t, path, f.State.Head.Op)
}
