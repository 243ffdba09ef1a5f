package gateway

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFenceCheckDirectlyPrecedesItsWriteInOnePack(t *testing.T) {
	const writeCount = 64
	h := newHarness(t, Options{MaxPackSize: multibatch.MinPackSizeLimit + multibatch.MaxBatchEntrySize})
	checkedCount := 0
	for index := range writeCount {
		for _, eventCount := range []int{index + 1, writeCount - index} {
			batch := multibatch.NewKeyedBatch("", fmt.Sprint(index, eventCount), buildEvents(1, 1, eventCount))
			batch.FenceID = multibatch.FenceID(batch.Session)
			batch.Actor, batch.ActorName = uint32(index%2*eventCount), "kiosk"
			require.NoError(t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
		}
		for h.poll(); len(h.replicas[0].messages) > 0; h.poll() {
			_, batches, err := new(multibatch.PackDecoder).Decode(h.replicas[0].messages[0].Pack)
			require.NoError(t, err)
			var checkedID multibatch.FenceID
			for _, batch := range batches {
				if batch.Kind == multibatch.KindKeyedRequest {
					requireEqual(t, "checked ID", uint64(checkedID), batch.Session)
					checkedCount++
				}
				checkedID = batch.GetCheckedFenceID()
			}
			requireEqual(t, "check at the end of a pack", checkedID, 0)
			h.answerOldestPack(0, nil)
		}
	}
	requireEqual(t, "checked writes", checkedCount, 2*writeCount)
}
