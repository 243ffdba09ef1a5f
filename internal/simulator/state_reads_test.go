package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// checkStateRead starts a read, and requires that it succeeds only with a committed state of at least minOp.
func (s *simulation) checkStateRead(node *replicaNode, minOp uint64, mustSucceed bool) {
	s.checkDatedStateRead(node, func(time.Duration) uint64 { return minOp }, mustSucceed)
}

func (s *simulation) checkDatedStateRead(node *replicaNode, getMinOp func(age time.Duration) uint64, mustSucceed bool) {
	var head wire.PrepareHeader
	core := node.core
	core.ReadState(func(readHead wire.PrepareHeader) {
		head = readHead
		isFirstExecution := core.GetStatus().RollbackCount == 0 && core.GetStatus().StateTransferCount == 0
		if count := core.Executor.GetStatistics().PrepareCount; isFirstExecution && count != head.Op {
			failf("%s reads at op %d after the execution of %d prepares", node.name, head.Op, count)
		}
	}, func(age time.Duration, err error) {
		if mustSucceed {
			requireNoError(err, "read the state of "+node.name)
		}
		if err != nil {
			return
		}
		if minOp := getMinOp(age); head.Op < minOp || head.Op > uint64(len(s.oracle.log)) ||
			head != s.oracle.log[head.Op-1].prepare.PrepareHeader {
			failf("%s has read op %d of view %d, expected a committed op from %d", node.name, head.Op, head.View, minOp)
		}
	})
	node.finishCall()
}

func TestStateReadsAreCommittedAndRecentWhileThePrimaryIsCutOff(t *testing.T) {
	const interval = 5 * time.Millisecond
	for _, stagedExecutionBytes := range []uint64{1, 1 << 20} {
		p := newScriptedParameters(3, 10)
		p.replica.SpeculativeExecution, p.replica.StagedExecutionBytes = true, stagedExecutionBytes
		runScript(t, p, func(s *simulation) {
			s.waitForProgress()
			primary := s.findPrimary()
			committedOps := make([]uint64, 2*replica.MaxReadLag/interval)
			for step := range 600 {
				if step == 100 {
					s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
						return 0, receiver == primary.index || int(m.Sender) == primary.index
					}}
				}
				s.clients[step%len(s.clients)].submit(s.workload.GenerateRequest(), 0)
				s.runFor(time.Duration(step%10) * interval / 10)
				for _, node := range s.replicas {
					mustSucceed := step >= 300 && node != primary
					s.checkStateRead(node, committedOps[step], mustSucceed)
				}
				s.runFor(time.Duration(10-step%10) * interval / 10)
				committedOps = append(committedOps, uint64(len(s.oracle.log)))
			}
			s.runFor(time.Second)
		})
	}
}

// A cached view of 500 ms is then at most 1 s old.
func TestShortReadOfAMinorityLacksAtMostHalfASecond(t *testing.T) {
	const interval, maxLag = 10 * time.Millisecond, 500 * time.Millisecond
	for _, isBackupDelayed := range []bool{false, true} {
		runScript(t, newScriptedParameters(5, 10), func(s *simulation) {
			s.waitForProgress()
			primaryIndex := s.findPrimary().index
			backupIndex, isCutOff := (primaryIndex+1)%len(s.replicas), false
			isInMinority := func(index int) bool { return index == primaryIndex || index == backupIndex }
			s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
				if isBackupDelayed && int(m.Sender) == primaryIndex && receiver == backupIndex {
					return replica.MaxReadLag * 9 / 10, false
				}
				return 0, isCutOff && isInMinority(receiver) != isInMinority(int(m.Sender))
			}}
			committedOps := make([]uint64, maxLag/interval)
			for step := range 250 {
				isCutOff = step >= 100
				s.clients[step%len(s.clients)].submit(s.workload.GenerateRequest(), 0)
				for _, node := range s.replicas {
					if !node.core.ExceedsShortReadLag() {
						s.checkStateRead(node, committedOps[step], false)
					}
				}
				s.runFor(interval)
				committedOps = append(committedOps, uint64(len(s.oracle.log)))
			}
			s.runFor(time.Second)
		})
	}
}

// A view that is served until 700 ms after its time is then at most 1 s old.
func TestReadLacksAtMost300MillisecondsBeforeItsTime(t *testing.T) {
	const interval, maxLagStepCount = 10 * time.Millisecond, 30
	for _, delay := range []time.Duration{0, 60 * time.Millisecond} {
		p := newScriptedParameters(5, 10)
		p.replica.SpeculativeExecution = true
		runScript(t, p, func(s *simulation) {
			s.waitForProgress()
			primaryIndex := s.findPrimary().index
			backupIndex, isCutOff := (primaryIndex+1)%len(s.replicas), false
			isInMinority := func(index int) bool { return index == primaryIndex || index == backupIndex }
			s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
				if receiver == primaryIndex && int(m.Sender) != backupIndex {
					return delay, isCutOff
				}
				return 0, isCutOff && isInMinority(receiver) != isInMinority(int(m.Sender))
			}}
			var committedOps []uint64
			var minAge time.Duration
			for step := range 250 {
				isCutOff, committedOps = step >= 100, append(committedOps, uint64(len(s.oracle.log)))
				s.clients[step%len(s.clients)].submit(s.workload.GenerateRequest(), 0)
				for _, node := range s.replicas {
					s.checkDatedStateRead(node, func(age time.Duration) uint64 {
						minAge = min(minAge, age)
						if index := int((time.Duration(step)*interval-age)/interval) - maxLagStepCount; index >= 0 {
							return committedOps[min(index, len(committedOps)-1)]
						}
						return 0
					}, false)
				}
				s.runFor(interval)
			}
			s.runFor(time.Second)
			if minAge > -delay/2 {
				failf("the lowest age is %v, expected at most %v with a commit delay of %v", minAge, -delay/2, delay)
			}
		})
	}
}

// The timeouts of a primary exclude its own pause, so it resumes as if it still reached a majority.
func TestBackupOfAPausedAndReplacedPrimaryLacksAtMost300Milliseconds(t *testing.T) {
	const interval, maxLagStepCount, pauseStep, resumeStep = 10 * time.Millisecond, 30, 50, 130
	p := newScriptedParameters(5, 10)
	p.replica.SpeculativeExecution = true
	runScript(t, p, func(s *simulation) {
		s.waitForProgress()
		primary := s.findPrimary()
		backup, isCutOff := s.getBackup(primary, 4), false
		isInMinority := func(index int) bool { return index == primary.index || index == backup.index }
		s.network.filters = []messageFilter{func(receiver int, m *wire.PeerMessage) (time.Duration, bool) {
			return 0, isCutOff && isInMinority(receiver) != isInMinority(int(m.Sender))
		}}
		s.runFor(time.Second)
		var committedOps []uint64
		for step := range 200 {
			switch step {
			case pauseStep:
				isCutOff = true
				primary.pause()
			case resumeStep:
				if oldOp := committedOps[pauseStep]; committedOps[step-maxLagStepCount-1] == oldOp {
					failf("the majority is still at op %d, expected a commit of a new view", oldOp)
				}
				primary.resume()
			}
			committedOps = append(committedOps, uint64(len(s.oracle.log)))
			s.checkDatedStateRead(backup, func(age time.Duration) uint64 {
				index := int((time.Duration(step)*interval-age)/interval) - maxLagStepCount
				return committedOps[min(max(index, 0), len(committedOps)-1)]
			}, step < pauseStep)
			s.runFor(interval)
		}
		s.runFor(time.Second)
	})
}
