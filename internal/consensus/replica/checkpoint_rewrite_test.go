package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A peer can still request the chunks of a checkpoint that the start has found unreadable.
func TestDamagedChunkIsNotRewrittenWithoutALoadedCheckpoint(t *testing.T) {
	opened, err := storage.Open(vfs.NewMemoryFileSystem(512, 1), storage.Identity{ReplicaCount: 3}, storage.Options{})
	require.NoError(t, err)
	defer opened.Close()
	manager := checkpointManager{coreContext: &coreContext{}, files: opened.Checkpoints, damagedChunkIDs: []uint64{1}}
	manager.rewriteDamagedChunks(nil)
	if manager.isOccupied() || len(manager.damagedChunkIDs) != 1 {
		t.Errorf("isOccupied is %t with the damaged chunks %v, expected false and [1]", manager.isOccupied(),
			manager.damagedChunkIDs)
	}
}
