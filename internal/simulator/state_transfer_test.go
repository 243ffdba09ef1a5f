package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// After the loss of the source, the majority needs the replica that was fetching its checkpoint.
func TestStateTransferLeavesAFailedSourceSoon(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.storage = storage.Options{SegmentSize: 1 << 10}
	runScript(t, p, func(s *simulation) {
		lagging := s.getBackup(s.findPrimary(), 1)
		lagging.pause()
		s.network.filters = []messageFilter{func(receiver int, _ *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == lagging.index
		}}
		for range 20 {
			s.waitForProgress()
			s.requestCheckpoint()
		}
		s.runFor(time.Second)
		var source *replicaNode
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.Type == wire.PeerRequestChunks && source == nil {
				source = s.replicas[receiver]
				source.pause()
			}
			return 0, false
		}}
		lagging.resume()
		s.waitUntil("a state transfer has begun", func() bool { return source != nil })
		startTime := s.now
		s.waitForProgress()
		if stall := s.now - startTime; stall > 700*time.Millisecond {
			failf("a request took %v, expected at most 700 ms", stall)
		}
	})
}
