package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// runWithPreparesInFlight gives script a function that sends 4,000 requests/s over links with a delay of 1 ms.
func runWithPreparesInFlight(t *testing.T, script func(s *simulation, sendRequests func(time.Duration))) {
	const linkDelay, requestInterval = time.Millisecond, 250 * time.Microsecond
	p := newScriptedParameters(3, 64)
	p.replica.SpeculativeExecution, p.replica.PipelineDepth = true, 64
	for worker := range p.meanWorkerDelays {
		p.meanWorkerDelays[worker] = requestInterval / 10
	}
	runScript(t, p, func(s *simulation) {
		s.network.filters = []messageFilter{func(int, *wire.PeerMessage) (time.Duration, bool) {
			return linkDelay, false
		}}
		s.waitForProgress()
		s.runFor(time.Second)
		script(s, func(duration time.Duration) {
			for index := range int(duration / requestInterval) {
				s.clients[index%len(s.clients)].submit(s.workload.GenerateRequest(), 0)
				s.runFor(requestInterval)
			}
		})
	})
}

func TestBusyClusterSendsBackupsFewerHeartbeatsThanPrepares(t *testing.T) {
	runWithPreparesInFlight(t, func(s *simulation, sendRequests func(time.Duration)) {
		primary := s.findPrimary()
		firstOp, heartbeatCount := primary.core.GetHeadOp(), uint64(0)
		s.network.filters = append(s.network.filters, func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
			if receiver == s.getBackup(primary, 1).index && m.Type == wire.PeerHeartbeat {
				heartbeatCount++
			}
			return 0, false
		})
		sendRequests(100 * time.Millisecond)
		if prepareCount := primary.core.GetHeadOp() - firstOp; heartbeatCount >= prepareCount {
			failf("a backup got %d heartbeats, expected fewer than its %d prepares", heartbeatCount, prepareCount)
		}
	})
}

func TestPreparesCarryTheCommitAndTheDigestForABackupsRead(t *testing.T) {
	runWithPreparesInFlight(t, func(s *simulation, sendRequests func(time.Duration)) {
		backup := s.getBackup(s.findPrimary(), 1)
		s.network.filters = append(s.network.filters, func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == backup.index && m.Type == wire.PeerHeartbeat
		})
		sendRequests(10 * time.Millisecond)
		isComplete := false
		backup.core.ReadState(func(wire.PrepareHeader) {}, func(_ time.Duration, err error) {
			requireNoError(err, "read the state of a backup")
			isComplete = true
		})
		backup.finishCall()
		if sendRequests(10 * time.Millisecond); !isComplete {
			failf("the read of a backup is pending after 10 ms with prepares and without heartbeats")
		}
	})
}
