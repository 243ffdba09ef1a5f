package replica

import (
	"log/slog"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestAwaitedCheckpointHashesTheUnwrittenChunks(t *testing.T) {
	opened, err := storage.Open(vfs.NewMemoryFileSystem(512, 1), storage.Identity{ReplicaCount: 3}, storage.Options{})
	require.NoError(t, err)
	defer opened.Close()
	store := arraystore.New(arraystore.Options{})
	defer store.Close()
	element := arraystore.NewArray[uint64](store, 1, 1).Mutate(0)
	manager := checkpointManager{
		coreContext: &coreContext{logger: slog.New(slog.DiscardHandler)}, files: opened.Checkpoints,
	}
	writeCheckpoint := func() *storage.Manifest {
		job := &checkpointJob{}
		job.beginSnapshot(store, 0)
		defer job.snapshot.Finish(true)
		require.NoError(t, manager.storeSnapshot(job))
		manifest, err := job.writer.Commit()
		require.NoError(t, err)
		return manifest
	}
	*element = 1
	intact := writeCheckpoint()
	*element ^= 2 // No call of Mutate marks the chunk.
	manager.isAwaited.Store(true)
	manager.isAwaitedByPeer.Store(true)
	if damaged := writeCheckpoint(); damaged.StateHash == intact.StateHash {
		t.Fatalf("the damaged state has the hash %s of the intact one", damaged.StateHash)
	}
}
