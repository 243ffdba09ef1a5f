package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestMetadataAndWatermarkHoldEverySlot(t *testing.T) {
	metadata := Metadata{
		HistoryID: wire.HistoryID{1}, Generations: wire.RecoveryGenerations{1, 5: 6, 7, 11: 12},
		Seal: wire.StopSeal{WitnessMask: 1<<11 | 1}, Membership: wire.NewMembership(4),
	}
	require.NoError(t, metadata.Membership.AddLearner(23))
	encoded := encodeMetadata(storedMetadata{identity: testIdentity, metadata: metadata})
	if stored, err := parseMetadata(testIdentity.ClusterID, encoded); err != nil || stored.metadata != metadata {
		t.Errorf("the metadata is %+v with the error %v, expected %+v", stored.metadata, err, metadata)
	}

	store := &MappedWatermarkStore{memory: make([]byte, watermarkFileSize)}
	seal := SealedWatermark{Watermark: Watermark{Generations: metadata.Generations}, WitnessMask: 1 << 11}
	store.StoreSeal(seal)
	if actual, exists := store.LoadSeal(); !exists || actual != seal {
		t.Errorf("the seal is %+v, expected %+v", actual, seal)
	}
	clear(store.memory[3*watermarkSlotSize:])
	if _, exists := store.LoadSeal(); exists {
		t.Error("a watermark without its continuation is accepted")
	}
}
