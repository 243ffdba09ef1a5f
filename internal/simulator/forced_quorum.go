package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Without Options.LosesOps the oracle has one log, so the operator forces a quorum only where that loses no committed
// op. recover_command.go has the other operator. Both then cut the links within the earlier histories.

// operatorInterval is the time between two actions of the operator after the faults.
const operatorInterval = 2 * time.Second

// forkState describes the forced quorums of a run.
type forkState struct {
	// historyID is the history of the last one, or of the bootstrap. It is zero while no replica has announced it.
	historyID wire.HistoryID
	// inheritedHeads holds the wire.Fork.Head of each earlier history.
	inheritedHeads map[wire.HistoryID]wire.Position
	// initiator has accepted ForceQuorum in its process initiatorGeneration, and may not have synced the fork.
	initiator           *replicaNode
	initiatorGeneration int
	// promoted is the membership of that fork if it is a promotion.
	promoted *wire.Membership
	// parentID is the history that this fork continues. It and record need Options.LosesOps.
	parentID wire.HistoryID
	record   recoveryRecord
	// parentOpCount is recoverCommand.parentOpCount of this fork.
	parentOpCount uint64
}

func (n *replicaNode) getHead() wire.Position {
	status := n.core.GetStatus()
	return wire.Position{View: status.HeadView, Op: status.HeadOp}
}

// isEarlierHistory reports whether a forced quorum has ended id.
func (s *simulation) isEarlierHistory(id wire.HistoryID) bool {
	_, exists := s.forks.inheritedHeads[id]
	return exists && id != s.forks.historyID
}

// isCutByOperator reports whether message would let an earlier history make progress.
func (n *replicaNode) isCutByOperator(message *wire.PeerMessage) bool {
	if n.parameters.losesOps() && n.isEarlierHistory(message.HistoryID) && message.Status == wire.StatusRecovering &&
		(message.Type == wire.PeerHeartbeat || message.Type == wire.PeerRecovery) {
		return false // Those replicas may found another fork.
	}
	return message.HistoryID == n.storage.GetHistoryID() && (n.isEarlierHistory(message.HistoryID) || n.isForkPending())
}

func (s *simulation) isForkPending() bool {
	return s.forks.initiator != nil && s.forks.initiator.generation == s.forks.initiatorGeneration
}

// runTrustCommand usually reboots node while a minority is down. The operator then tries to force a quorum for 1.5 s.
func (s *simulation) runTrustCommand(node *replicaNode) {
	if s.drawChance(0.7) {
		node.stop(stopPowerLoss)
		node.start()
		for _, peer := range s.getVotersAfter(node, s.getMembership().GetMinority()) {
			s.restartReplica(peer, stopKill)
		}
	}
	for attempt := range time.Duration(30) {
		s.scheduleWhileInjecting(attempt*50*time.Millisecond, s.forceQuorum)
	}
}

// forceQuorum calls the first replica that has the latest log among a majority with intact disks, or among all
// replicas once the operator has erased a disk.
func (s *simulation) forceQuorum() {
	if s.parameters.losesOps() {
		s.startRecoverCommand(vsr.ForkOptions{})
		return
	}
	voters := s.getVoters()
	countsAllDisks := slices.ContainsFunc(voters, func(node *replicaNode) bool { return node.disk.isAbandoned }) &&
		!slices.ContainsFunc(voters, func(node *replicaNode) bool { return node.core == nil })
	intact := slices.DeleteFunc(voters, func(node *replicaNode) bool {
		return node.core == nil || node.disk.isFaulty() && !countsAllDisks
	})
	for _, node := range intact {
		head, coveredCount := node.getHead(), 0
		for _, other := range intact {
			if !head.IsBefore(other.getHead()) {
				coveredCount++
			}
		}
		if coveredCount >= s.getMembership().GetMajority() && node.hasLatestEpoch() && node.tryForceQuorum() {
			return
		}
	}
}

func (n *replicaNode) hasLatestEpoch() bool {
	return n.core.GetMembership() == *n.getMembership() && n.core.GetStatus().CommitOp >= n.getMembership().Start.Op
}

func (n *replicaNode) tryForceQuorum(promotedIDs ...int) (isAccepted bool) {
	parentID := n.forks.historyID
	if n.isPaused || n.isImpaired || parentID.IsZero() || n.isForkPending() {
		return false
	}
	options := vsr.ForkOptions{PromotedIDs: promotedIDs, AbandonsInheritedLog: n.isInheritedLogAbsent()}
	if n.core.ForceQuorum(parentID, options) != nil {
		return false
	}
	n.recordPendingFork()
	return true
}

// isInheritedLogAbsent reports whether only a replica that the operator keeps stopped after the faults may have the
// end of the log with which the history of n began. Those ops are uncommitted, or the oracle reports their loss.
func (n *replicaNode) isInheritedLogAbsent() bool {
	head := n.storage.GetForkRecord().Forks[0].Head
	hasHead := func(node *replicaNode) bool { return node.core != nil && !node.getHead().IsBefore(head) }
	withholdsHead := func(node *replicaNode) bool {
		log := node.disk.syncedLog
		return node.isKeptStopped && uint64(len(log)) > head.Op && log[head.Op] == head.Checksum
	}
	return !n.isInjecting && !slices.ContainsFunc(n.replicas, hasHead) && slices.ContainsFunc(n.replicas, withholdsHead)
}

// recordPendingFork follows an accepted call of ForceQuorum.
func (n *replicaNode) recordPendingFork() {
	n.tracef("%s forces a quorum", n.name)
	n.forks.inheritedHeads[n.forks.historyID], n.forks.promoted = n.getHead(), nil
	n.forks.initiator, n.forks.initiatorGeneration, n.isWatermarkExpected = n, n.generation, false
	n.post(0, n.finishCall)
}

// observeSyncedHistory requires that only the bootstrap and the operator begin a history.
func (n *replicaNode) observeSyncedHistory(id wire.HistoryID) {
	forks := &n.forks
	_, isForced := forks.inheritedHeads[forks.historyID]
	switch {
	case id.IsZero() || id == forks.historyID || n.isEarlierHistory(id):
		return
	case forks.historyID.IsZero():
		forks.historyID = id
		return
	case !isForced || !id.IsSuccessorOf(forks.historyID):
		failf("%s has history %s, expected %s", n.name, id, forks.historyID)
	}
	n.counters[CounterForcedQuorum]++
	n.observeForkMembership(n.core.GetMembership())
	if n.parameters.losesOps() {
		n.beginForkOracle(id)
		n.releaseAbsentReplicas()
	}
	forks.historyID, forks.initiator, n.oracle.highestView = id, nil, 0
	for _, node := range n.replicas {
		node.commitments, node.isWatermarkExpected, node.disk.wasVerified = commitments{}, false, false
	}
}

// hasMajorityOfFork reports whether a majority has been verified in the latest history.
func (s *simulation) hasMajorityOfFork() bool {
	verifiedCount := 0
	for _, node := range s.getVoters() {
		if node.disk.wasVerified && !node.isAwaitingFork {
			verifiedCount++
		}
	}
	return verifiedCount >= s.getMembership().GetMajority()
}

// completeForks follows the runbook on a healed cluster: it repeats an interrupted command, and erases the disks that
// stay in an earlier history.
func (s *simulation) completeForks() {
	if s.parameters.losesOps() {
		s.completeLossyForks()
		return
	}
	nextActionTime := s.now + operatorInterval
	s.waitUntil("every replica has the latest history", func() bool {
		if s.now >= nextActionTime {
			nextActionTime = s.now + operatorInterval
			s.eraseAbandonedDisks()
			if !s.hasMajorityOfFork() {
				s.forceQuorum()
			}
		}
		return !s.isForkPending() && (s.counters[CounterForcedQuorum]+s.counters[CounterLostMajority] == 0 ||
			s.hasMajorityOfFork() && !slices.ContainsFunc(s.getMembers(), func(node *replicaNode) bool {
				return node.core == nil || node.storage.GetHistoryID() != s.forks.historyID
			}))
	})
}

func (s *simulation) eraseAbandonedDisks() {
	for _, node := range s.getMembers() {
		// A stalled disk may not have synced that the replica follows.
		if node.core == nil || !s.isEarlierHistory(node.storage.GetHistoryID()) && !node.isRefusedWithoutMetadata() ||
			node.role.Status == wire.StatusRecovering && !node.hasWaitingReason("refuse each other") {
			continue
		}
		id := node.storage.GetHistoryID()
		isAfterFork, forkCount := false, 0
		for earlierID, head := range s.forks.inheritedHeads {
			isAfterFork = isAfterFork || !id.IsSuccessorOf(earlierID) && head.IsBefore(node.getHead())
			if !id.IsSuccessorOf(earlierID) && earlierID != s.forks.historyID {
				forkCount++
			}
		}
		if !isAfterFork && !node.disk.isFaulty() && forkCount <= wire.MaxForkCount {
			failf("%s does not follow the fork, although its log ends before it\n%s", node.name, s.describeNodes())
		}
		s.counters[CounterAbandonedDisk]++
		node.stop(stopPowerLoss)
		node.disk.MemoryFileSystem, node.disk.isAbandoned = s.newFileSystem(), true
		node.disk.damageCount++
		node.start()
	}
}

// runWithLostMajority erases a majority of the disks of a converged cluster, but not the one with the latest log.
func (s *simulation) runWithLostMajority() {
	survivor := slices.MaxFunc(s.getVoters(), func(a, b *replicaNode) int {
		return cmp.Compare(len(a.disk.syncedLog), len(b.disk.syncedLog))
	})
	primary := s.findPrimary()
	if s.hasCorruptedDisk || primary == nil || survivor.getHead().View != primary.role.View {
		return
	}
	s.counters[CounterLostMajority]++
	s.stopReplicas(stopPowerLoss)
	for _, node := range s.getVotersAfter(survivor, s.getMembership().GetMajority()) {
		node.disk.MemoryFileSystem, node.disk.isAbandoned, node.disk.wasVerified = s.newFileSystem(), true, false
		node.disk.damageCount++
	}
	s.startServers()
	s.completeForks()
	s.waitForProgress()
	s.waitForConvergence()
}

// startOperator forces a quorum whenever a member of majority is unverified. From its second
// attempt on it first stops the other replicas, whose one-way links can make the command fail.
func (s *simulation) startOperator(majority []*replicaNode) (stop func()) {
	isStopped, attemptCount := false, 0
	var runStep func()
	runStep = func() {
		if isStopped {
			return
		}
		s.schedule(operatorInterval, runStep)
		isUnverified := func(node *replicaNode) bool { return node.role.Status == wire.StatusRecovering }
		if !slices.ContainsFunc(majority, isUnverified) && (s.counters[CounterForcedQuorum] == 0 ||
			!slices.ContainsFunc(majority, func(node *replicaNode) bool { return !node.disk.wasVerified })) {
			return
		}
		attemptCount++
		for _, node := range s.replicas {
			if attemptCount == 2 && !slices.Contains(majority, node) {
				node.stop(stopKill)
				node.isKeptStopped = true
			}
		}
		isAbandoned := func(node *replicaNode) bool {
			return node.core != nil && s.isEarlierHistory(node.storage.GetHistoryID())
		}
		if slices.ContainsFunc(majority, isAbandoned) && attemptCount > 2 {
			s.eraseAbandonedDisks()
			s.stopFaults() // The intact disks are no majority any more.
			s.startServers()
		}
		s.forceQuorum()
	}
	s.schedule(operatorInterval, runStep)
	return func() { isStopped = true }
}
