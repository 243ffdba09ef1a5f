package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// TestDeposedPrimaryRollsBackOnlyDiscardedPrepares cuts the primary off after it has executed
// uncommitted requests, which the backups have either received or not.
func TestDeposedPrimaryRollsBackOnlyDiscardedPrepares(t *testing.T) {
	for _, c := range []struct {
		isSpeculative, isReplicated bool
		expectedRollbackCount       uint64
	}{{true, false, 1}, {true, true, 0}, {false, false, 0}} {
		t.Run(fmt.Sprintf("speculative=%t,replicated=%t", c.isSpeculative, c.isReplicated), func(t *testing.T) {
			p := newScriptedParameters(3, 10)
			p.replica.SpeculativeExecution = c.isSpeculative
			runScript(t, p, func(s *simulation) {
				s.waitForProgress()
				primary := s.findPrimary()
				s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration,
					bool) {
					return 0, receiver == primary.index || !c.isReplicated && int(message.Sender) == primary.index
				}}
				for _, client := range s.clients {
					client.submit(s.workload.GenerateRequest(), 0)
				}
				s.runFor(100 * time.Millisecond)
				status := primary.core.GetStatus()
				if status.HeadOp == status.CommitOp || status.AppliedOp != status.CommitOp {
					failf("the primary has head %d, commit %d and applied op %d, expected only the head to advance",
						status.HeadOp, status.CommitOp, status.AppliedOp)
				}
				s.waitForProgress()
				s.stopFaults()
				s.waitForConvergence()
				if count := primary.core.GetStatus().RollbackCount; count != c.expectedRollbackCount {
					failf("%s made %d rollbacks, expected %d", primary.name, count, c.expectedRollbackCount)
				}
			})
		})
	}
}
