package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findCongestionCollapse starts node behind a link that takes responseDuration for each message of responseType. While
// those are queued, the link drops packets, and retransmissions delay the other messages by up to stallDuration.
// The result is an error unless isDone holds after the time for four times responseCount responses.
func (s *simulation) findCongestionCollapse(
	node *replicaNode, responseType wire.PeerMessageType, responseCount int, responseDuration time.Duration,
	isDone func() bool,
) error {
	const stallDuration = 500 * time.Millisecond
	var idleTime time.Duration
	s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		switch {
		case receiver != node.index:
		case message.Type == responseType:
			idleTime = max(idleTime, s.now) + responseDuration
			return idleTime - s.now, false
		case s.now < idleTime:
			return max(stallDuration-s.now%time.Second, 0), false
		}
		return 0, false
	}}
	node.start()
	for deadline := s.now + 4*time.Duration(responseCount)*responseDuration; !isDone(); s.runFor(time.Second) {
		if s.now > deadline {
			return fmt.Errorf("%s has not fetched %d responses in four times their duration", node.name, responseCount)
		}
	}
	return nil
}

func TestStateTransferEndsOnALinkWithRetransmissions(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		lagging, other := s.stopBackupBeyondRetention()
		chunkCount := len(other.storage.Checkpoints.GetLatest().Chunks)
		requireNoError(s.findCongestionCollapse(lagging, wire.PeerChunks, chunkCount, 3*time.Second,
			lagging.hasInstalledCheckpoint), "transfer the state")
	})
}

func TestLogRepairEndsOnACongestedLink(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	var violation error
	runScript(t, p, func(s *simulation) {
		returning := s.getBackup(s.findPrimary(), 1)
		returning.stop(stopKill)
		gapBytes := s.measureLogRate(outageDuration) * outageDuration.Seconds()
		violation = s.findCongestionCollapse(returning, wire.PeerRepairResponse,
			int(gapBytes)/p.replica.Protocol.RepairResponseBytes, 2*time.Second, returning.isCurrent)
	})
	require.NoError(t, violation)
}

// findEndlessTransfer stalls the link to a backup for stallDuration after every ten chunk responses.
func findEndlessTransfer(t *testing.T, stallDuration time.Duration) (violation error) {
	runScript(t, newTransferParameters(), func(s *simulation) {
		lagging, other := s.stopBackupBeyondRetention()
		responseCount, chunkCount := 0, len(other.storage.Checkpoints.GetLatest().Chunks)
		var stallEndTime time.Duration
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			if receiver != lagging.index {
				return 0, false
			}
			if message.Type == wire.PeerChunks && s.now >= stallEndTime {
				if responseCount++; responseCount%10 == 0 {
					stallEndTime = s.now + stallDuration
				}
			}
			return max(stallEndTime-s.now, 0), false
		}}
		lagging.start()
		for ; violation == nil && !lagging.hasInstalledCheckpoint(); s.runFor(time.Second) {
			if responseCount > 5*chunkCount {
				violation = fmt.Errorf("%d responses have not installed %d chunks", responseCount, chunkCount)
			}
		}
	})
	return violation
}

func TestStateTransferEndsOnALinkWithLongStalls(t *testing.T) {
	t.Parallel()
	require.NoError(t, findEndlessTransfer(t, time.Second))
	require.NoError(t, findEndlessTransfer(t, 5*time.Second))
}
