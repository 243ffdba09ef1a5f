package replica

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

func TestViewAndLogMustEachReachTheWatermark(t *testing.T) {
	newLog := func(view uint64, headOp int) (headers []wire.PrepareHeader) {
		for op := 1; op <= headOp; op++ {
			headers = append(headers,
				wire.PrepareHeader{View: view, Op: uint64(op), Checksum: wire.Checksum{byte(view), byte(op)}})
		}
		return headers
	}
	newCheckpoint := func(op uint64) *storage.Manifest {
		return &storage.Manifest{Head: wire.PrepareHeader{View: 4, Op: op}}
	}
	inView := func(view uint64) storage.Metadata { return storage.Metadata{View: view, WasVerified: true} }
	watermark := storage.Watermark{View: 5, LogView: 4, Op: 3, Checksum: newLog(4, 3)[2].Checksum}
	for name, test := range map[string]struct {
		disk     storage.Recovered
		expected bool
	}{
		"same view and log":          {storage.Recovered{Metadata: inView(5), Headers: newLog(4, 3)}, true},
		"higher view and longer log": {storage.Recovered{Metadata: inView(6), Headers: newLog(4, 4)}, true},
		"op in the checkpoint":       {storage.Recovered{Metadata: inView(5), Checkpoint: newCheckpoint(3)}, true},
		"op after the checkpoint": {storage.Recovered{Metadata: inView(5), Checkpoint: newCheckpoint(2),
			Headers: newLog(4, 3)[2:]}, true},
		"higher view, shorter log":  {storage.Recovered{Metadata: inView(9), Headers: newLog(4, 2)}, false},
		"lower view, longer log":    {storage.Recovered{Metadata: inView(4), Headers: newLog(4, 9)}, false},
		"longer log of an old view": {storage.Recovered{Metadata: inView(5), Headers: newLog(3, 9)}, false},
		"older checkpoint alone":    {storage.Recovered{Metadata: inView(5), Checkpoint: newCheckpoint(2)}, false},
		"never verified": {storage.Recovered{Metadata: storage.Metadata{View: 5}, Headers: newLog(4, 3)},
			false},
		"damaged": {storage.Recovered{Metadata: storage.Metadata{View: 5, WasVerified: true,
			LostView: 4, LostOp: 4}, Headers: newLog(4, 3)}, false},
	} {
		if actual := reachesWatermark(&test.disk, watermark, 0); actual != test.expected {
			t.Errorf("%s: reachesWatermark is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestGenerationsMustReachTheWatermark(t *testing.T) {
	watermark := storage.Watermark{Generations: wire.RecoveryGenerations{5, 5, 5}}
	for generations, expected := range map[wire.RecoveryGenerations]bool{
		{5, 5, 5}: true, {5, 6, 5}: true, {5, 6, 4}: false, {4, 5, 5}: false, {6, 5, 5}: false,
	} {
		disk := storage.Recovered{Metadata: storage.Metadata{WasVerified: true, Generations: generations}}
		if actual := reachesWatermark(&disk, watermark, 0); actual != expected {
			t.Errorf("reachesWatermark with generations %v is %t, expected %t", generations, actual, expected)
		}
	}
}
