package changefeed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// checkOldestChanges returns an error if the stream from the oldest op omits changes and does not fail.
func (f *fixture) checkOldestChanges() error {
	f.feed.Maintain()
	actual, err := f.readToEnd(changestream.FromOldest)
	if err == nil && !bytes.Equal(actual, bytes.Join(f.expected, nil)) {
		return fmt.Errorf("the stream starts at op %d without an error, expected op 1", f.feed.GetOldestOp())
	}
	return nil
}

// removeArchiveRecords leaves the data directory like an empty one, or one of release 0.3: it names no archive.
func (f *fixture) removeArchiveRecords() {
	require.NoError(f.t, errors.Join(f.FileSystem.Remove(archivePathsFileName),
		f.FileSystem.Remove(archiveRecordFileName), f.FileSystem.SyncDirectory()))
}

// newFixtureWithUnknownArchive returns a replica whose first ops are only in the directory at earlierPath, which no
// file names.
func newFixtureWithUnknownArchive(t *testing.T) (_ *fixture, earlierPath string) {
	f, earlierPath := newFixtureWithMovedArchive(t)
	require.NoError(t, f.checkOldestChanges())
	f.removeArchiveRecords()
	require.NoError(t, f.archive.Remove(storage.EarlierPathsFileName))
	f.restartAfterPowerLoss()
	return f, earlierPath
}

func TestEventLogDoesNotOmitAnUnmountedEarlierArchive(t *testing.T) {
	f, earlierPath := newFixtureWithUnknownArchive(t)
	f.reopenKeepingUnarchivedOps()
	mountPoint := t.TempDir()
	f.feed.options.GetPeerArchivePaths = func() []string { return []string{filepath.Join(mountPoint, "peer")} }
	f.feed.MaintainArchive()
	violation := f.checkOldestChanges()

	require.NoError(t, os.Rename(earlierPath, filepath.Join(mountPoint, filepath.Base(f.archive.String()))))
	f.now = f.now.Add(archiveListingInterval)
	f.feed.MaintainArchive()
	f.requireStream(1)
	require.NoError(t, violation)
}

func TestKnownBugLogThatMayRecycleItsOpsOmitsAnUnknownArchive(t *testing.T) {
	f, _ := newFixtureWithUnknownArchive(t)
	f.feed.MaintainArchive()
	knownbug.ExpectFailure(t, f.checkOldestChanges())
}

func TestKnownBugRemovedArchiveSettingIsAcceptedWithoutARecord(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	f.reopenKeepingUnarchivedOps()
	options := f.feed.options
	options.Archive = nil
	_, err := Open(options)
	require.ErrorText(t, err, "archive_directory is not set")

	f.removeArchiveRecords()
	var violation error
	if f.feed, err = Open(options); err == nil {
		violation = f.checkOldestChanges()
	}
	knownbug.ExpectFailure(t, violation)
}
