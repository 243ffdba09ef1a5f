package replica

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A founder has generation 0 in every fork, so a watermark on its former machine could vouch for an old disk.
func TestWatermarkVouchesOnlyForADiskOfItsFork(t *testing.T) {
	root := wire.HistoryID{1}
	first := wire.NewForkHistoryID(1<<20, root, 0)
	histories := []wire.HistoryID{root, first, wire.NewForkHistoryID(2<<20, first, 0)}
	clusterID := wire.ClusterID{2}
	directory, err := os.MkdirTemp(storage.DefaultWatermarkDirectory, "packlog-test-")
	require.Prerequisite(t, "a memory-backed directory", err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	store, err := storage.OpenWatermarkStore(directory, clusterID, 0)
	require.NoError(t, err)
	defer store.Close()
	for _, watermarkID := range histories {
		store.Store(storage.Watermark{ForkID: storage.GetForkID(watermarkID)})
		watermark, exists := store.Load()
		for _, diskID := range histories {
			recovered := &storage.Recovered{Metadata: storage.Metadata{WasVerified: true, HistoryID: diskID}}
			if actual := exists && reachesWatermark(recovered, watermark, 0); actual != (diskID == watermarkID) {
				t.Errorf("a disk of history %s reaches a watermark of history %s: %t", diskID, watermarkID, actual)
			}
		}
	}
}
