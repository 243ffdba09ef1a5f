package archive

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCheckpointFarFromTheLastBaseIsArchived(t *testing.T) {
	f := newArchivingFixture(t, 1, 1<<30, vfs.NewMemoryFileSystem(512, 1))
	f.CommitCheckpoints(1)
	for !f.manager.isFarFromBase(0, f.Source.Storage.Checkpoints.GetLatest()) {
		f.CommitPrepares(200)
		f.FlushAndCheckpoint()
	}
	f.Feed.MaintainArchive()
	checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
	require.NoError(t, err)
	if len(checkpoints) != 1 {
		t.Fatalf("the archive has %d checkpoints, expected 1", len(checkpoints))
	}
}
