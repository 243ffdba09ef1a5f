package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findRollbackDelay deposes a primary with executed, uncommitted prepares, whose checkpoint writes stall that long.
func findRollbackDelay(t *testing.T, stallDuration time.Duration) (violation error) {
	p := newRetentionParameters()
	p.replica.SpeculativeExecution = true
	runScript(t, p, func(s *simulation) {
		primary := s.findPrimary()
		primary.workerTimes[replica.WorkerCheckpoint] = s.now + stallDuration
		s.measureLongestWait(2 * time.Second)
		s.waitForProgress()
		s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, receiver == primary.index || int(message.Sender) == primary.index
		}}
		for _, client := range s.clients {
			client.submit(s.workload.GenerateRequest(), 0)
		}
		s.runFor(100 * time.Millisecond)
		s.waitForProgress()
		s.network.filters = nil
		expectedOp := s.findPrimary().core.GetStatus().CommitOp
		s.runFor(3 * time.Second)
		status := primary.core.GetStatus()
		if status.RollbackCount != 1 {
			failf("%s made %d rollbacks, expected 1", primary.name, status.RollbackCount)
		}
		if status.AppliedOp < expectedOp {
			violation = fmt.Errorf("the applied op is %d after 3 s, expected %d", status.AppliedOp, expectedOp)
		}
	})
	return violation
}

func TestKnownBugRollbackWaitsForAStalledCheckpointWrite(t *testing.T) {
	t.Parallel()
	require.NoError(t, findRollbackDelay(t, 0))
	knownbug.ExpectFailure(t, findRollbackDelay(t, 10*time.Second))
}
