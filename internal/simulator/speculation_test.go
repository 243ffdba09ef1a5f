package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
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

func TestResultTakesOneRoundTripBetweenTheReplicas(t *testing.T) {
	const delay = 10 * time.Millisecond
	for _, replicaCount := range []int{3, 5} {
		p := newScriptedParameters(replicaCount, 1)
		p.replica.SpeculativeExecution = true
		for worker := range p.meanWorkerDelays {
			p.meanWorkerDelays[worker] = delay / 100 // One sync must not take as long as a link.
		}
		runScript(t, p, func(s *simulation) {
			s.network.filters = []messageFilter{func(int, *wire.PeerMessage) (time.Duration, bool) {
				return delay, false
			}}
			s.waitForProgress()
			s.runFor(time.Second)
			client := s.clients[0]
			client.submit(s.workload.GenerateRequest(), 0)
			s.runFor(5 * delay / 2)
			if client.session.GetPendingCount() != 0 {
				failf("the request is pending after 1.25 round trips between %d replicas", replicaCount)
			}
		})
	}
}

// Each primary is cut off after one backup has executed a prepare that the others lack. With three replicas that
// backup is in the next quorum.
func TestQuorumsOfRepeatedViewChangesServeWithoutARollback(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		p := newScriptedParameters(replicaCount, 1)
		p.replica.SpeculativeExecution = true
		runScript(t, p, func(s *simulation) {
			var longestStall time.Duration
			var rollbackCount uint64
			for round := range 12 {
				s.waitForProgress()
				primary := s.findPrimary()
				backup := s.getBackup(primary, 1+round%(replicaCount-1))
				previousCount, isCutOff := backup.core.GetStatus().RollbackCount, false
				s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
					isFromPrimary := int(m.Sender) == primary.index
					return 0, receiver == primary.index || isCutOff && isFromPrimary ||
						receiver != backup.index && m.Type.IsBulk() && m.View == primary.role.View
				}}
				s.clients[0].submit(s.workload.GenerateRequest(), 0)
				s.runFor(20 * time.Millisecond)
				if status := backup.core.GetStatus(); backup.core.GetSubmittedPosition().Op <= status.CommitOp ||
					status.AppliedOp > status.CommitOp {
					failf("expected %s to execute and withhold an uncommitted op\n%s", backup.name, s.describeNodes())
				}
				startTime := s.now
				isCutOff = true
				s.waitForProgress()
				longestStall = max(longestStall, s.now-startTime)
				s.network.filters = nil
				s.runFor(time.Second)
				rollbackCount += backup.core.GetStatus().RollbackCount - previousCount
			}
			t.Logf("%d replicas: %d rollbacks of a backup, longest stall %v", replicaCount, rollbackCount, longestStall)
			timeout := time.Duration(p.replica.Protocol.ViewChangeTicks) * vsr.TickInterval
			if longestStall >= timeout {
				failf("the longest stall is %v, expected less than %v", longestStall, timeout)
			}
			if replicaCount == 3 && rollbackCount != 0 {
				failf("the backups made %d rollbacks, expected 0", rollbackCount)
			}
		})
	}
}
