package changefeed

import (
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestReplayStartsBeforeAnUnreadableCheckpoint(t *testing.T) {
	f := newArchivingFixture(t, 1, 64<<10, vfs.NewMemoryFileSystem(512, 1))
	f.CommitCheckpoints(1)
	manifest := f.Source.Storage.Checkpoints.GetLatest()
	require.NoError(t, f.Source.Storage.ArchiveCheckpoint(t.Context(), manifest, f.GetStore(), 0))
	checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
	require.NoError(t, err)
	f.CommitCheckpoints(20)
	f.feed.options.Archives = storetest.NewStores(&unreadableFileSystem{
		FileSystem: f.Archive, namePrefix: checkpoints[0].GetName(), readErr: syscall.EIO,
	})
	f.RequireStream(manifest.Head.Op + 1)
}

func TestUnreadableOnlyCheckpointLosesNoOffset(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	f.RecycleOp(oldestOp, true)
	archive := &unreadableFileSystem{FileSystem: f.Archive}
	f.feed.options.Archives = storetest.NewStores(archive)
	f.requireOffsetSurvives(&archive.readErr, syscall.EIO)
}
