package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// loadWithSlowExecution runs the load for duration, while slow executes at most 16 prepares per 100 ms.
func (s *simulation) loadWithSlowExecution(slow *replicaNode, duration time.Duration) {
	for endTime := s.now + duration; s.now < endTime; s.measureLongestWait(10 * time.Millisecond) {
		slow.workerTimes[replica.WorkerApply] = max(slow.workerTimes[replica.WorkerApply], s.now+100*time.Millisecond)
	}
}

// createExecutionLag returns a backup that has the whole log, and needs many seconds to execute it.
func (s *simulation) createExecutionLag() (slow *replicaNode) {
	slow = s.getBackup(s.findPrimary(), 1)
	s.loadWithSlowExecution(slow, 3*time.Second)
	if status := slow.core.GetStatus(); status.AppliedOp+1000 > status.CommitOp {
		failf("the backup has executed %d of %d ops, expected a lag of 1000", status.AppliedOp, status.CommitOp)
	}
	return slow
}

func TestBackupSkipsALongReplayAndKeepsItsLog(t *testing.T) {
	t.Parallel()
	runScript(t, newCatchUpParameters(true), func(s *simulation) {
		slow, primary := s.createExecutionLag(), s.findPrimary()
		headOp := primary.core.GetHeadOp()
		primary.core.RequestCheckpoint()
		s.loadWithSlowExecution(slow, time.Second)
		if status := slow.core.GetStatus(); status.AppliedOp < headOp || status.StateTransferCount != 1 {
			failf("the backup is at op %d after %d state transfers, expected op %d after 1", status.AppliedOp,
				status.StateTransferCount, headOp)
		}
		slow.stop(stopPowerLoss)
		slow.start()
		s.waitUntil("the backup has caught up", slow.isCurrent)
		if oldestOp := slow.core.GetStatus().OldestOp; oldestOp != 1 {
			failf("the log of the backup starts at op %d, expected 1", oldestOp)
		}
		primary.stop(stopKill)
		s.waitForProgress()
	})
}

func TestBackupAnswersWhileTheTransferForItsReplayIsStalled(t *testing.T) {
	t.Parallel()
	runScript(t, newCatchUpParameters(true), func(s *simulation) {
		slow, primary, delayedCount := s.createExecutionLag(), s.findPrimary(), 0
		s.network.filters = []messageFilter{func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			if message.Type != wire.PeerChunks {
				return 0, false
			}
			delayedCount++
			return 1500 * time.Millisecond, false
		}}
		primary.core.RequestCheckpoint()
		s.loadWithSlowExecution(slow, 300*time.Millisecond)
		s.waitUntil("the backup has caught up", slow.isCurrent)
		primary.stop(stopKill)
		if wait := s.measureLongestWait(2 * time.Second); wait > 100*time.Millisecond {
			failf("a request waited %v, expected at most 100 ms", wait)
		}
		if count := slow.core.GetStatus().StateTransferCount; delayedCount == 0 || count != 0 {
			failf("%d responses were delayed and %d checkpoints installed, expected some and 0", delayedCount, count)
		}
	})
}
