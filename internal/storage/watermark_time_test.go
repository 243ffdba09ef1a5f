package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestTimeEstimateOutlastsTheProcessUnlessItIsCorrupt(t *testing.T) {
	t.Setenv("GOTMPDIR", DefaultWatermarkDirectory)
	directory := t.TempDir()
	store, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	expected := wire.TimeEstimate{HistoryID: wire.HistoryID{1}, BootID: 2, Offset: -3, View: 4}
	store.StoreTimeEstimate(expected)
	require.NoError(t, store.Close())
	store, err = OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	defer vfs.CloseFile(store)
	if actual := store.LoadTimeEstimate(); actual != expected || store.WasEverStored() {
		t.Fatalf("estimate is %+v and WasEverStored %t, expected %+v and false", actual, store.WasEverStored(),
			expected)
	}
	store.memory[timeEstimateOffset+timeEstimateSize-1]++
	if actual := store.LoadTimeEstimate(); actual != (wire.TimeEstimate{}) {
		t.Fatalf("the corrupt estimate is %+v, expected zero", actual)
	}
}
