package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
)

// stallExecution delays the next prepare that the node executes.
func (n *replicaNode) stallExecution(duration time.Duration) {
	n.workerTimes[replica.WorkerApply] = n.now + duration
}

func TestPrimaryWhoseExecutionLagsByFewBytesTransfersTheRole(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		s.findPrimary().stallExecution(20 * time.Second)
		s.expectLargeRequestsWithin(1500 * time.Millisecond)
	})
}

func TestFailoverOfFiveSkipsABackupWhoseExecutionLagsByFewBytes(t *testing.T) {
	runScript(t, newScriptedParameters(5, 10), func(s *simulation) {
		primary := s.findPrimary()
		s.getBackup(primary, 1).stallExecution(20 * time.Second)
		s.expectLargeRequestsWithin(500 * time.Millisecond)
		primary.stop(stopKill)
		s.expectLargeRequestsWithin(200 * time.Millisecond)
	})
}

func TestFailoverOfThreeWaitsForABackupWhoseExecutionLags(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		const stallDuration, timeout = 20 * time.Second, 200 * time.Millisecond
		primary, endTime := s.findPrimary(), s.now+stallDuration
		stalled, successor := s.getBackup(primary, 1), s.getBackup(primary, 2)
		stalled.stallExecution(stallDuration)
		s.expectLargeRequestsWithin(500 * time.Millisecond)
		primary.stop(stopKill)
		s.submitLargeRequests()
		if s.runFor(timeout); s.findPrimary() != successor {
			failf("%s is not the primary after %v\n%s", successor.name, timeout, s.describeNodes())
		}
		s.requireMajorityWait(successor, stalled.name)
		s.runFor(endTime - s.now)
		for _, client := range s.clients {
			if client.session.GetPendingCount() == 0 {
				failf("%s has a result that only %s has computed", client.name, successor.name)
			}
		}
		s.expectLargeRequestsWithin(timeout)
	})
}

func TestLogLeadsTheExecutionOfAMajorityByAtMostPipelineBytes(t *testing.T) {
	p := newScriptedParameters(3, 10)
	p.replica.PipelineBytes, p.gateway.MaxInFlightWeight = 64<<10, 1<<30
	runScript(t, p, func(s *simulation) {
		getOffset := func() uint64 { return s.oracle.log[len(s.oracle.log)-1].prepare.Offset }
		primary, startOffset := s.findPrimary(), getOffset()
		s.getBackup(primary, 1).stallExecution(2 * time.Second)
		s.getBackup(primary, 2).stallExecution(2 * time.Second)
		for range 10 {
			s.submitLargeRequests()
			s.runFor(100 * time.Millisecond)
		}
		const maxPrepareBytes = 90 << 10
		if lead := getOffset() - startOffset; lead > p.replica.PipelineBytes+maxPrepareBytes {
			failf("the log has %d bytes that no backup has executed", lead)
		}
		s.waitForProgress()
	})
}

// The delay of the worker stands for an expensive request or for page faults. A result before it would mean that
// the event loop has done that work, and has sent no heartbeat meanwhile.
func TestSmallPrepareDoesNotExecuteOnTheEventLoop(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		const executionTime = 500 * time.Millisecond
		startTime, view := s.now, s.findPrimary().role.View
		for _, node := range s.replicas {
			node.stallExecution(executionTime)
		}
		s.expectProgressWithoutViewChange(view)
		if duration := s.now - startTime; duration < executionTime {
			failf("the request took %v, so it was not executed on the worker", duration)
		}
	})
}

func TestSlowExecutionOnAllReplicasCausesNoViewChange(t *testing.T) {
	runScript(t, newScriptedParameters(3, 10), func(s *simulation) {
		view := s.findPrimary().role.View
		for _, node := range s.replicas {
			node.stallExecution(5 * time.Second)
		}
		s.expectLargeRequestsWithin(7 * time.Second)
		s.expectProgressWithoutViewChange(view)
	})
}

func TestSlowExecutionCausesCheckpoints(t *testing.T) {
	runScript(t, newScriptedParameters(3, 1), func(s *simulation) {
		getCheckpointOp := func() uint64 { return s.getBackup(s.findPrimary(), 1).core.GetStatus().CheckpointOp }
		runRequests := func(executionTime time.Duration) (hasCheckpointed bool) {
			startOp := getCheckpointOp()
			for range 10 {
				for _, node := range s.replicas {
					node.stallExecution(executionTime)
				}
				s.expectLargeRequestsWithin(500 * time.Millisecond)
			}
			return getCheckpointOp() > startOp
		}
		hasCheckpointed := runRequests(0)
		if hasCheckpointed {
			failf("requests that execute quickly have caused a checkpoint")
		}
		hasCheckpointed = runRequests(200 * time.Millisecond)
		if !hasCheckpointed {
			failf("2 s of execution have caused no checkpoint")
		}
	})
}

// At a rate of 1 byte/s every checkpoint is large, so only the upper bound of the interval applies.
func TestLargeCheckpointsAreAddedAtThreeTimesTheMinimumInterval(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.replica.Protocol.CheckpointIntervalBytes, p.replica.AddedCheckpointBytesPerSecond = 1<<30, 1
	p.replica.MinCheckpointInterval = time.Second
	runScript(t, p, func(s *simulation) {
		waitForCheckpoint := func() (interval time.Duration) {
			startTime, startOp := s.now, s.findPrimary().core.GetStatus().CheckpointOp
			for s.findPrimary().core.GetStatus().CheckpointOp == startOp && s.now-startTime < 10*time.Second {
				for _, node := range s.replicas {
					node.stallExecution(200 * time.Millisecond)
				}
				s.expectLargeRequestsWithin(500 * time.Millisecond)
			}
			return s.now - startTime
		}
		waitForCheckpoint()
		for range 3 {
			expected := 3 * p.replica.MinCheckpointInterval
			if interval := waitForCheckpoint(); (interval - expected).Abs() > 750*time.Millisecond {
				failf("a checkpoint follows the previous one after %v, expected about %v", interval, expected)
			}
		}
	})
}

// The log grows by intervalBytes in less than twice Limits.MinCheckpointInterval.
func TestFrequentCheckpointsByLogSizeGetNoAdditionalOnes(t *testing.T) {
	const intervalBytes, maxPrepareBytes = 104 << 10, 9 << 10
	p := newScriptedParameters(3, 1)
	p.replica.Protocol.CheckpointIntervalBytes = intervalBytes
	runScript(t, p, func(s *simulation) {
		var offset uint64
		for range 130 {
			for _, node := range s.replicas {
				node.stallExecution(200 * time.Millisecond)
			}
			s.expectLargeRequestsWithin(500 * time.Millisecond)
			if manifest := s.findPrimary().storage.Checkpoints.GetLatest(); manifest != nil {
				offset = manifest.Head.Offset
			}
			if offset > intervalBytes && offset%intervalBytes > maxPrepareBytes {
				failf("a checkpoint is %d bytes after a multiple of intervalBytes", offset%intervalBytes)
			}
		}
		if offset < 9*intervalBytes {
			failf("the last checkpoint has offset %d, expected at least %d", offset, 9*intervalBytes)
		}
	})
}
