package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// These faults need Options.LosesOps. They exceed the assumption that bad disks are a minority.

const (
	meanMajorityLossInterval = 600 * time.Millisecond
	commandInterval          = 70 * time.Millisecond
	commandCount             = 10
)

// scheduleMajorityLosses lets a minority of the voters lag, and then loses the others.
func (s *simulation) scheduleMajorityLosses() {
	s.scheduleWhileInjecting(s.drawDelay(meanMajorityLossInterval), func() {
		if !s.canLoseMajority() {
			s.scheduleMajorityLosses()
			return
		}
		voters := s.getVoters()
		s.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		survivors := voters[:1+s.random.IntN(s.getMembership().GetMinority())]
		duration := s.drawDelay(150 * time.Millisecond)
		for _, node := range survivors {
			node.delayLog(duration)
		}
		s.scheduleWhileInjecting(duration, func() {
			s.loseMajority(survivors)
			s.scheduleMajorityLosses()
		})
	})
}

func (s *simulation) canLoseMajority() bool {
	return !s.hasCorruptedDisk && !s.isForkPending() && s.hasMajorityOfFork() && s.oracle.hasOwnOp() &&
		!s.isMembershipChanging()
}

// delayLog keeps the log on the disk from growing for duration. With a stalled disk the replica still executes the
// committed ops, so its recorded changes are then ahead of its log.
func (n *replicaNode) delayLog(duration time.Duration) {
	endTime := n.now + duration
	if n.drawChance(0.5) {
		for worker := range replica.WorkerCount {
			if worker.IsLog() {
				n.workerTimes[worker] = max(n.workerTimes[worker], endTime+time.Millisecond)
			}
		}
		return
	}
	n.network.filters = append(n.network.filters, func(receiver int, message *wire.PeerMessage) (time.Duration, bool) {
		return 0, receiver == n.index && message.Type.IsBulk() && n.now <= endTime
	})
}

// hasLogOfLatestHistory reports whether the replica runs, and its disk could found a fork.
func (n *replicaNode) hasLogOfLatestHistory() bool {
	return n.core != nil && n.storage.GetHistoryID() == n.forks.historyID &&
		n.storage.Log.GetHead().Op > 0 && (n.parameters.spareSlotCount == 0 || n.hasLatestEpoch() &&
		n.storage.Log.GetHead().View >= n.getMembership().FirstView)
}

// loseMajority ends the voters other than survivors. Each returns later, unless the operator replaces its disk to
// complete a majority.
func (s *simulation) loseMajority(survivors []*replicaNode) {
	survivors = slices.DeleteFunc(survivors, func(node *replicaNode) bool { return node.isReplaced || !node.isVoter() })
	if !s.canLoseMajority() || !slices.ContainsFunc(survivors, (*replicaNode).hasLogOfLatestHistory) {
		return
	}
	s.counters[CounterLostMajority]++
	emptyCount := s.getMembership().GetMajority() - len(survivors)
	var absent []*replicaNode
	for _, node := range s.getVoters() {
		node.stopOldProcess()
		switch {
		case slices.Contains(survivors, node):
			if s.drawChance(0.6) {
				node.stop(drawOneOf(s.random, stopKill, stopPowerLoss))
				node.start()
			}
		case emptyCount > 0 || s.drawChance(0.4):
			emptyCount--
			node.abandonDisk()
			node.start()
		default:
			node.stop(drawOneOf(s.random, stopKill, stopPowerLoss))
			absent = append(absent, node)
		}
	}
	// With too many bad disks, a return before the fork could roll the present history back.
	isAwaitingFork := s.countBadDisks(s.getMembership(), nil) > s.getMembership().GetMinority()
	for _, node := range absent {
		node.isAwaitingFork = isAwaitingFork
		node.scheduleStart(s.drawDelay(time.Second))
	}
	s.tracef("a majority is lost; %d replicas survive and %d are absent", len(survivors), len(absent))
	s.repeatRecoverCommand(nil)
}

// scheduleStart starts an absent replica after delay, unless a step after the faults has stopped it again.
func (n *replicaNode) scheduleStart(delay time.Duration) {
	generation := n.generation
	n.schedule(delay, func() {
		if n.isInjecting || n.generation == generation {
			n.start()
		}
	})
}

// repeatRecoverCommand runs the command commandCount times, whatever its results are.
func (s *simulation) repeatRecoverCommand(promotedIDs []int) {
	for index := range time.Duration(commandCount) {
		s.scheduleWhileInjecting(index*commandInterval, func() {
			s.startRecoverCommand(vsr.ForkOptions{PromotedIDs: promotedIDs, AbandonsInheritedLog: s.drawChance(0.05)})
		})
	}
}

// interruptFork ends the process of initiator while the other founders copy its log. Its disk may be lost too.
func (s *simulation) interruptFork(initiator *replicaNode, promotedIDs []int) {
	if s.drawChance(0.7) {
		startTime, generation := s.now+s.drawDelay(20*time.Millisecond), initiator.generation
		s.network.filters = append(s.network.filters, func(_ int, message *wire.PeerMessage) (time.Duration, bool) {
			return 0, message.Type.IsBulk() && s.now >= startTime && initiator.generation == generation
		})
	}
	s.scheduleWhileInjecting(s.drawDelay(40*time.Millisecond), func() {
		if initiator.isReplaced {
			return
		}
		s.counters[CounterInterruptedCommand]++
		hasOtherLog := slices.ContainsFunc(s.getVoters(), func(node *replicaNode) bool {
			return node != initiator && node.hasLogOfLatestHistory()
		})
		if hasOtherLog && !s.hasCorruptedDisk && !s.hasMajorityOfFork() && s.drawChance(0.5) {
			initiator.abandonDisk()
		}
		s.restartReplica(initiator, drawOneOf(s.random, stopKill, stopPowerLoss))
		s.repeatRecoverCommand(promotedIDs)
	})
}

// abandonDisk stops the replica, and gives it an empty disk and the present cluster file.
func (n *replicaNode) abandonDisk() {
	n.stop(stopPowerLoss)
	n.disk.MemoryFileSystem, n.disk.isAbandoned, n.disk.wasVerified = n.newFileSystem(), true, false
	n.disk.damageCount++
	n.disk.abandonedDamageCount, n.listedMembership = n.disk.damageCount, listMembership(n.getMembership())
}

// releaseAbsentReplicas follows the beginning of a fork.
func (s *simulation) releaseAbsentReplicas() {
	for _, node := range s.replicas {
		if node.isAwaitingFork {
			node.isAwaitingFork = false
			node.scheduleStart(s.drawDelay(300 * time.Millisecond))
		}
	}
}
