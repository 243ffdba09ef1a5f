package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A server's link drops the prepares beyond its backlog limit, and their repair then stalls the commits.
func TestOverloadDoesNotOverflowALinkThatTheMajorityNeeds(t *testing.T) {
	t.Parallel()
	const maxBacklogBytes, byteDuration = 16 << 10, 20 * time.Microsecond
	p := newScriptedParameters(3, 50)
	p.gateway.MaxPackSize, p.gateway.PipelineDepth, p.gateway.MaxInFlightWeight = 4<<10, 64, 1<<30
	p.replica.PrepareBytes, p.replica.UncommittedBytes = wire.PrepareHeaderSize+p.gateway.MaxPackSize, maxBacklogBytes/2
	runScript(t, p, func(s *simulation) {
		backup := s.getBackup(s.findPrimary(), 1)
		s.getBackup(s.findPrimary(), 2).stop(stopKill)
		var idleTime time.Duration
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.Type != wire.PeerPrepare || receiver != backup.index {
				return 0, false
			}
			if backlogBytes := int((idleTime - s.now) / byteDuration); backlogBytes > maxBacklogBytes {
				failf("the link has a backlog of %d bytes, expected at most %d", backlogBytes, maxBacklogBytes)
			}
			idleTime = max(idleTime, s.now) + time.Duration(len(message.Prepares[0].Bytes))*byteDuration
			return idleTime - s.now, false
		}}
		for _, client := range s.clients {
			for range 60 {
				client.submit(s.workload.GenerateRequest(), 0)
			}
		}
		s.waitForProgress()
	})
}

func TestRepairOverASlowLinkRepeatsFewRequests(t *testing.T) {
	t.Parallel()
	p := newRepairParameters()
	runScript(t, p, func(s *simulation) {
		returning := s.getBackup(s.findPrimary(), 1)
		returning.stop(stopKill)
		gapBytes := s.measureLogRate(4*outageDuration) * (4 * outageDuration).Seconds()
		repairedBytes := s.limitRepairLinks(float64(3 * p.replica.Protocol.RepairResponseBytes))
		for returning.start(); !returning.isCurrent(); s.runFor(time.Second) {
			if float64(*repairedBytes) > 1.25*gapBytes || s.now > 10*livenessTimeout {
				failf("repair has fetched %d bytes, and has not closed a gap of %.0f", *repairedBytes, gapBytes)
			}
		}
	})
}

// saturateLink limits the bulk messages to node, and delays all others for half of each second while those flow, as
// the retransmissions do on a link that drops packets.
func (s *simulation) saturateLink(node *replicaNode, bytesPerSecond float64) (byteCount *int) {
	byteCount = s.limitRepairLinks(bytesPerSecond)
	limitRate := s.network.filters[0]
	var idleTime time.Duration
	s.network.filters[0] = func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if delay, _ := limitRate(receiver, message); delay > 0 {
			idleTime = s.now + delay
			return delay, false
		}
		if receiver != node.index || s.now > idleTime {
			return 0, false
		}
		return max(time.Second/2-s.now%time.Second, 0), false
	}
	return byteCount
}

func TestStateTransferEndsOnALinkThatDelaysTheHeartbeats(t *testing.T) {
	t.Parallel()
	runScript(t, newTransferParameters(), func(s *simulation) {
		lagging, other := s.stopBackupBeyondRetention()
		manifest := other.storage.Checkpoints.GetLatest()
		_, storedBytes := manifest.SumChunkSizes()
		fetchedBytes := s.saturateLink(lagging, float64(storedBytes)/float64(len(manifest.Chunks)))
		for lagging.start(); !lagging.hasInstalledCheckpoint(); s.runFor(time.Second) {
			if int64(*fetchedBytes) > 3*storedBytes {
				failf("%d bytes are fetched, and a checkpoint of %d is not installed", *fetchedBytes, storedBytes)
			}
		}
	})
}
