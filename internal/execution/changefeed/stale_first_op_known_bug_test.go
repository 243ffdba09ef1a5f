package changefeed

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A replica with a new disk keeps the first ConfirmedFirstOp of each peer, so a stale one never confirms its first op.
func TestKnownBugPeerReportsAStaleFirstOpAfterADeletion(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(t.TempDir()))
	f.recycleOp(1, true)
	f.reopenKeepingUnarchivedOps()
	require.NoError(t, f.readOldestAfterListing())
	files, err := storage.ListArchive(f.archive)
	require.NoError(t, errors.Join(err, f.archive.Remove(files[0].GetName())))
	reportedOp := f.feed.GetStatus().ConfirmedFirstOp
	require.NoError(t, f.readOldestAfterListing())
	var violation error
	if expected := f.feed.GetStatus().ConfirmedFirstOp; reportedOp != expected {
		violation = fmt.Errorf("the reported first op is %d, expected %d", reportedOp, expected)
	}
	knownbug.ExpectFailure(t, violation)
}
