package changefeed

import (
	"errors"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

func TestKnownBugMissingEarlierArchiveCountsAsDeleted(t *testing.T) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	require.NoError(t, os.Rename(earlierPath, t.TempDir()+"/unmounted"))
	f.restartAfterPowerLoss()
	var violation error
	if _, err := f.readToEnd("oldest"); err == nil && f.feed.GetOldestOp() > 1 {
		violation = errors.New("a read from oldest succeeds without the ops of an archive that is only unmounted")
	}
	knownbug.ExpectFailure(t, violation)
}
