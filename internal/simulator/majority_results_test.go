package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestTicketingResultWaitsForTheExecutionOfAMajority(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		const executionTime = 80 * time.Millisecond
		startTime, primary := s.now, s.findPrimary()
		s.getBackup(primary, 1).stallExecution(executionTime)
		s.getBackup(primary, 2).stallExecution(executionTime)
		s.expectProgressWithoutViewChange(primary.role.View)
		if duration := s.now - startTime; duration < executionTime {
			failf("the request took %v, so no backup had computed its results", duration)
		}
	})
}

// alterReportsAfter makes each backup report another digest after previousOp, as if its memory were damaged.
func (s *simulation) alterReportsAfter(primary *replicaNode, previousOp uint64) {
	s.network.filters = []messageFilter{func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		if receiver == primary.index && message.Speculation.Op > previousOp {
			message.Speculation.Digest += 1 + uint64(message.Sender)
		}
		report, exists := wire.ParseResultsReport(message.Body)
		if message.Type == wire.PeerHeartbeat && exists && receiver == primary.index && report.Op > previousOp {
			report.Digest += 1 + uint64(message.Sender)
			viewStarts := wire.AppendViewStarts(nil, slices.Collect(message.IterateViewStarts))
			message.Body = wire.AppendResultsReport(viewStarts, report)
		}
		return 0, false
	}}
}

func TestTicketingResultThatNoBackupConfirmsIsNotAcknowledged(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		primary, client := s.findPrimary(), s.clients[0]
		previousOp := primary.core.GetHeadOp()
		s.alterReportsAfter(primary, previousOp)
		s.network.filters = append(s.network.filters, func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if report := &message.CheckpointReport; report.Op > previousOp { // An equal hash would prove equal results.
				report.Op, report.StateHash = 0, wire.Checksum{}
			}
			return 0, false
		})
		client.submit(s.workload.GenerateRequest(), 0)
		s.runFor(2 * time.Second)
		if primary.core.GetStatus().CommitOp == previousOp || client.session.GetPendingCount() != 1 {
			failf("expected a committed request without an acknowledgement\n%s", s.describeNodes())
		}
	})
}

// The result is acknowledged before the differing reports arrive, so no withheld result repeats the checkpoint.
func TestComparisonIsRepeatedForABackupThatSkippedItsCheckpoint(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		primary := s.findPrimary()
		slowBackup := s.getBackup(primary, 2)
		slowBackup.workerTimes[replica.WorkerCheckpoint] = s.now + 2*time.Second
		primary.core.RequestCheckpoint()
		s.runFor(500 * time.Millisecond)
		previousOp := primary.core.GetHeadOp()
		s.expectProgressWithoutViewChange(primary.role.View)
		s.alterReportsAfter(primary, previousOp)
		s.runFor(10 * time.Second)
		expectedOp, actualOp := primary.core.GetStatus().CheckpointOp, slowBackup.core.GetStatus().CheckpointOp
		if expectedOp <= previousOp || actualOp != expectedOp {
			failf("the checkpoints are at ops %d and %d, expected one op after %d", expectedOp, actualOp, previousOp)
		}
	})
}
