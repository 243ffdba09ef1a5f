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
