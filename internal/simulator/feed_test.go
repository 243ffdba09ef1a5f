package simulator

import (
	"testing"
	"time"
)

// TestBackupsExecuteAnIdleCommitWithoutAHeartbeat counts in simulated time, in which the network takes microseconds.
func TestBackupsExecuteAnIdleCommitWithoutAHeartbeat(t *testing.T) {
	for _, isFanOut := range []bool{false, true} {
		p := newScriptedParameters(3, 1)
		p.replica.FanOut, p.network.meanBulkDelay = isFanOut, 300*time.Microsecond
		for worker := range p.meanWorkerDelays {
			p.meanWorkerDelays[worker] = 10 * time.Microsecond
		}
		runScript(t, p, func(s *simulation) {
			for range 50 {
				for _, node := range s.replicas {
					node.feed.ProlongRecording()
				}
				op := uint64(len(s.oracle.log)) + 1
				s.clients[0].submit(s.workload.GenerateRequest(), 0)
				for uint64(len(s.oracle.log)) < op {
					s.runFor(100 * time.Microsecond)
				}
				s.runFor(5 * time.Millisecond)
				for _, node := range s.replicas {
					if appliedOp := node.core.GetStatus().AppliedOp; appliedOp < op {
						failf("%s has executed op %d, expected op %d after 5 ms", node.name, appliedOp, op)
					}
				}
				s.runFor(7 * time.Millisecond)
			}
		})
	}
}
