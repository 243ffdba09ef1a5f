package storage

import (
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSealAndWatermarkReplaceEachOther(t *testing.T) {
	directory, err := os.MkdirTemp(DefaultWatermarkDirectory, "packlog-test-")
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()
	mapped, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, mapped.Close()) }()
	for _, store := range []WatermarkStore{mapped, &MemoryWatermarkStore{}} {
		requireContent := func(expectedWatermark Watermark, expectedSeal SealedWatermark) {
			t.Helper()
			watermark, hasWatermark := store.Load()
			seal, hasSeal := store.LoadSeal()
			if watermark != expectedWatermark || hasWatermark != (watermark.Op > 0) ||
				seal != expectedSeal || hasSeal != (seal.Op > 0) {
				t.Fatalf("%T has %+v and %+v, expected %+v and %+v", store, watermark, seal, expectedWatermark,
					expectedSeal)
			}
		}
		requireContent(Watermark{}, SealedWatermark{})
		for op := uint64(1); op <= 3; op++ {
			store.Store(Watermark{Op: op})
			requireContent(Watermark{Op: op}, SealedWatermark{})
			for claim := range op {
				seal := SealedWatermark{Watermark: Watermark{Op: op}, WitnessMask: 5, Claim: claim}
				store.StoreSeal(seal)
				store.StoreTimeEstimate(store.LoadTimeEstimate())
				requireContent(Watermark{}, seal)
			}
		}
		store.Delete()
		requireContent(Watermark{}, SealedWatermark{})
	}
}
