package replica

import (
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

func (h protocolHost) StoreSeal(metadata *wire.ReplicaMetadata, seal wire.StopSeal, claim uint64) {
	h.Watermark.StoreSeal(storage.SealedWatermark{
		Watermark: storage.Watermark{
			View: metadata.View, LogView: seal.Durable.View, Op: seal.Durable.Op, Checksum: seal.Durable.Checksum,
			Generations: metadata.Generations, ForkID: storage.GetForkID(metadata.HistoryID),
		},
		WitnessMask: seal.WitnessMask, Claim: claim,
	})
}

// findStoredSeal returns the seal in store if the disk reaches it, in the sealed generation or with its claim.
func findStoredSeal(store storage.WatermarkStore, recovered *storage.Recovered, replicaIndex int) vsr.StoredSeal {
	seal, exists := store.LoadSeal()
	expected := seal.Watermark
	if seal.Claim != 0 && recovered.Metadata.Generations[replicaIndex] == seal.Claim {
		expected.Generations[replicaIndex] = seal.Claim
	}
	if !exists || !reachesWatermark(recovered, expected, replicaIndex) {
		return vsr.StoredSeal{}
	}
	durable := wire.Position{View: seal.LogView, Op: seal.Op, Checksum: seal.Checksum}
	return vsr.StoredSeal{
		StopSeal:   wire.StopSeal{WitnessMask: seal.WitnessMask, Durable: durable},
		Generation: seal.Generations[replicaIndex],
	}
}
