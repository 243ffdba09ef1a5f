package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// burstPeriod exceeds the failure timeout.
const burstPeriod = 500 * time.Millisecond

// deliverInBursts releases the messages of sender once per burstPeriod, with another phase for each receiver.
func (s *simulation) deliverInBursts(sender *replicaNode) {
	s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if int(message.Sender) != sender.index {
			return 0, false
		}
		phase := burstPeriod * time.Duration(receiver) / time.Duration(len(s.replicas))
		return burstPeriod - (s.now+phase)%burstPeriod, false
	}}
}

// The set of reachable peers changes several times per round trip.
func TestReplicaWhoseMessagesArriveInBurstsRecovers(t *testing.T) {
	for _, replicaCount := range []int{3, 6} {
		for _, isErased := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d replicas, erased %t", replicaCount, isErased), func(t *testing.T) {
				t.Parallel()
				runScript(t, newScriptedParameters(replicaCount, 2), func(s *simulation) {
					returning, view := s.getBackup(s.findPrimary(), 1), s.oracle.highestView
					returning.stop(stopKill)
					if isErased {
						s.eraseDisk(returning)
					}
					s.measureLongestWait(outageDuration)
					s.deliverInBursts(returning)
					returning.start()
					s.loadUntil("the replica has caught up", 20*burstPeriod, returning.isCurrent)
					s.expectProgressWithoutViewChange(view)
				})
			})
		}
	}
}

// Between two bursts the source exceeds its echo timeout, which must not abort the transfer.
func TestReplicaWhoseMessagesArriveInBurstsFetchesACheckpoint(t *testing.T) {
	p := newScriptedParameters(3, 2)
	p.replica.Protocol.CheckpointIntervalBytes = 256 << 10
	runScript(t, p, func(s *simulation) {
		returning := s.getBackup(s.findPrimary(), 1)
		returning.stop(stopKill)
		s.measureLongestWait(outageDuration)
		s.deliverInBursts(returning)
		returning.start()
		s.waitUntil("the replica has caught up", returning.isCurrent)
		if count := returning.core.GetStatus().StateTransferCount; count != 1 {
			failf("the replica made %d state transfers, expected 1", count)
		}
	})
}
