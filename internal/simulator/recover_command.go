package simulator

import (
	"errors"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// recoverCommand is one run of packlog recover with Options.LosesOps. It has the calls of admin.Recovery, and selects
// the log from the status of the running replicas. Only the replicas decide whether that log is acceptable.
type recoverCommand struct {
	*simulation
	parentID wire.HistoryID
	options  vsr.ForkOptions
	// selectedHead is the end of the latest log with which this or an earlier run has begun to continue parentID.
	selectedHead wire.Position
	initiator    *replicaNode
	// parentOpCount is the number of committed ops of parentID at the survey.
	parentOpCount uint64
	// endsWithFaults keeps a delayed call from beginning a fork after completeLossyForks.
	endsWithFaults bool
}

// recoveryRecord is the operator's admin.RecoveryRecord.
type recoveryRecord struct {
	parentID     wire.HistoryID
	selectedHead wire.Position
	// knownIDs are the forks that the commands have begun.
	knownIDs []wire.HistoryID
}

func (s *simulation) listAnsweringReplicas() []*replicaNode {
	return s.selectReplicas(func(n *replicaNode) bool { return n.core != nil && !n.isPaused && n.isMember() })
}

// selectLatestLog returns the one of nodes with the latest log of the latest history, or nil if none has an op.
func selectLatestLog(nodes []*replicaNode) (latest *replicaNode) {
	for _, node := range nodes {
		switch id, head := node.storage.GetHistoryID(), node.getHead(); {
		case id.IsZero() || head.Op == 0:
		case latest == nil || id.IsSuccessorOf(latest.storage.GetHistoryID()):
			latest = node
		case id != latest.storage.GetHistoryID():
		case latest.getHead().IsBefore(head) || latest.getHead() == head && !latest.isVoter():
			latest = node
		}
	}
	return latest
}

// startRecoverCommand surveys the replicas, and schedules the calls. During the faults it may end after any of them.
func (s *simulation) startRecoverCommand(options vsr.ForkOptions) {
	nodes := s.listAnsweringReplicas()
	if options.PromotedIDs != nil {
		nodes = slices.DeleteFunc(nodes, func(node *replicaNode) bool {
			return !slices.Contains(options.PromotedIDs, node.id)
		})
	}
	initiator := selectLatestLog(nodes)
	if initiator == nil {
		return
	}
	c := &recoverCommand{simulation: s, parentID: initiator.storage.GetHistoryID(), options: options,
		initiator: initiator, endsWithFaults: s.isInjecting}
	isReplaced := c.parentID != s.forks.historyID
	if isReplaced && s.oracle.hasOwnOp() && !options.AbandonsInheritedLog {
		return // admin.Recovery refuses that because of its record.
	}
	statuses := map[int]*replica.Status{}
	for _, node := range nodes {
		statuses[node.id] = new(node.core.GetStatus())
	}
	c.options.LatestID, c.options.KnownIDs = s.forks.historyID, s.forks.record.knownIDs
	c.options.ExcludesOldDisks = !isReplaced && replica.IntersectsEveryMajority(statuses, statuses[initiator.id]) &&
		!slices.ContainsFunc(s.replicas, (*replicaNode).mayBeOldCopy)
	if record := &s.forks.record; record.parentID != c.parentID || record.selectedHead.IsBefore(initiator.getHead()) {
		record.parentID, record.selectedHead = c.parentID, initiator.getHead()
	}
	c.selectedHead, c.parentOpCount = s.forks.record.selectedHead, uint64(len(s.getOracle(c.parentID).log))
	if parent := s.getOracle(c.parentID); parent.selectedHead.IsBefore(c.selectedHead) {
		parent.selectedHead = c.selectedHead
	}
	var delay time.Duration
	for _, node := range nodes {
		if id := node.storage.GetHistoryID(); id != c.parentID && !id.IsZero() {
			continue
		}
		if s.isInjecting && s.drawChance(0.03) {
			s.counters[CounterInterruptedCommand]++
			return
		}
		delay += s.drawDelay(s.network.meanDelay)
		node.post(delay, func() {
			if node.core.PrepareFork(c.parentID, c.selectedHead, isReplaced) == nil && isReplaced {
				node.isWatermarkExpected = false
			}
			node.finishCall()
		})
	}
	for isDue := true; isDue; isDue = s.isInjecting && s.drawChance(0.3) { // The call is duplicated.
		initiator.post(delay+s.drawDelay(s.network.meanDelay), c.callInitiator)
		delay += s.drawDelay(100 * time.Millisecond)
	}
	if other := drawOneOf(s.random, nodes...); s.isInjecting && s.drawChance(0.1) { // The status was outdated.
		misdirected := *c
		misdirected.initiator = other
		if other.storage.GetHistoryID() == c.parentID {
			other.post(delay, misdirected.callInitiator)
		}
	}
}

// callInitiator runs in the process of c.initiator.
func (c *recoverCommand) callInitiator() {
	n := c.initiator
	if c.endsWithFaults && !c.isInjecting {
		return
	}
	if c.options.LatestID != c.forks.historyID && n.core.IsInHistory(c.parentID) ||
		c.isForkPending() && c.forks.initiator != n || n.isReplaced ||
		c.isInjecting && c.hasCorruptedDisk && n.disk.isFaultyWithData() {
		return // Two forks never overlap, and the operator avoids a log that may be unreadable.
	}
	// simulation.memberships is linear, so no fork loses a committed change of the members.
	promoted := c.findPromotedMembership(c.options.PromotedIDs)
	if n.core.GetMembership() != *c.getMembership() && c.parameters.spareSlotCount > 0 ||
		c.options.PromotedIDs != nil && promoted == nil {
		return
	}
	wasInParent := n.core.IsInHistory(c.parentID)
	options := c.options
	options.ExcludesOldDisks = options.ExcludesOldDisks && !slices.ContainsFunc(c.replicas, (*replicaNode).mayBeOldCopy)
	err := n.core.ForceQuorum(c.parentID, options)
	c.tracef("%s answers ForceQuorum of history %s with %+v: %v", n.name, c.parentID, options, err)
	if err != nil {
		if !errors.Is(err, vsr.ErrQuorumNotNeeded) {
			c.counters[CounterRefusedCommand]++
		}
		return
	}
	head, inheritedHead := n.getHead(), c.getOracle(c.parentID).fork.Head
	switch {
	case !wasInParent:
		failf("%s accepts a second ForceQuorum of history %s", n.name, c.parentID)
	case !head.IsBefore(inheritedHead) && !head.IsBefore(c.selectedHead):
	case c.options.AbandonsInheritedLog:
		c.counters[CounterAbandonedLog]++
	default:
		failf("%s forks at op %d of view %d without AbandonsInheritedLog, but an earlier command has selected op %d",
			n.name, head.Op, head.View, max(inheritedHead.Op, c.selectedHead.Op))
	}
	c.forks.parentID, c.forks.parentOpCount = c.parentID, c.parentOpCount
	n.recordPendingFork()
	if c.options.PromotedIDs != nil {
		c.counters[CounterPromotion]++
		c.forks.promoted = promoted
	}
	if c.isInjecting && c.drawChance(0.35) {
		c.interruptFork(n, c.options.PromotedIDs)
	}
}

// mayBeOldCopy reports whether the replica may have lost an op in a way that it cannot detect.
func (n *replicaNode) mayBeOldCopy() bool {
	return n.disk.isFaultyWithData() || n.oldProcess.node != nil
}

// beginForkOracle follows the sync of the metadata with which n has begun the history id.
func (n *replicaNode) beginForkOracle(id wire.HistoryID) {
	n.oracle.historyID = n.forks.historyID
	record := n.storage.GetForkRecord()
	for _, earlierID := range n.forks.record.knownIDs {
		if !record.KnowsFork(earlierID) {
			failf("history %s conflicts with history %s, which the operator has recorded", id, earlierID)
		}
	}
	n.forks.record.knownIDs = append(n.forks.record.knownIDs, id)
	n.beginOracle(oracleOrigin{
		historyID: id, parent: n.getOracle(n.forks.parentID), fork: record.Forks[0],
		parentOpCount: n.forks.parentOpCount,
	})
}

// completeLossyForks follows the runbooks on a healed cluster, until every member has the latest history.
func (s *simulation) completeLossyForks() {
	nextActionTime, attemptCount := s.now+operatorInterval/2, 0
	isComplete := func() bool {
		return s.hasMajorityOfFork() && !slices.ContainsFunc(s.getMembers(), func(node *replicaNode) bool {
			return node.core == nil || node.storage.GetHistoryID() != s.forks.historyID
		})
	}
	s.waitUntil("every replica has the latest history", func() bool {
		if s.now >= nextActionTime {
			nextActionTime = s.now + operatorInterval
			attemptCount++
			s.runOperatorStep(attemptCount)
		}
		return !s.isForkPending() && isComplete()
	})
}

// runOperatorStep erases disks only if the command has failed twice, or once the latest history has a majority.
func (s *simulation) runOperatorStep(attemptCount int) {
	latest := selectLatestLog(s.listAnsweringReplicas())
	if latest == nil {
		return
	}
	if s.hasMajorityOfFork() || attemptCount > 2 {
		for _, node := range s.listAnsweringReplicas() {
			if id := node.storage.GetHistoryID(); latest.storage.GetHistoryID().IsSuccessorOf(id) &&
				(node.role.Status != wire.StatusRecovering || node.hasWaitingReason("refuse each other") ||
					!s.hasMajorityOfFork()) || node.isRefusedWithoutMetadata() {
				node.checkMayStayBehind()
				s.counters[CounterAbandonedDisk]++
				node.abandonDisk()
				node.start()
			}
		}
	}
	if !s.hasMajorityOfFork() {
		s.startRecoverCommand(vsr.ForkOptions{AbandonsInheritedLog: s.isSelectedLogLost()})
	}
}

// eraseRefusedDisks follows the runbook for a refusal at the first start after a corruption, which may follow
// completeForks.
func (s *simulation) eraseRefusedDisks() {
	for _, node := range s.getMembers() {
		if node.isRefusedWithoutMetadata() {
			node.abandonDisk()
			node.start()
		}
	}
}

func (n *replicaNode) isRefusedWithoutMetadata() bool {
	return n.disk.isFaulty() && n.hasWaitingReason("has lost its metadata, and history")
}

// isSelectedLogLost reports whether no disk has the log that a command has selected.
func (s *simulation) isSelectedLogLost() bool {
	selected := s.oracle.fork.Head
	for _, head := range []wire.Position{s.forks.record.selectedHead, s.oracle.selectedHead} {
		if selected.IsBefore(head) {
			selected = head
		}
	}
	return !slices.ContainsFunc(s.listAnsweringReplicas(), func(node *replicaNode) bool {
		return node.storage.GetHistoryID() == s.forks.historyID && !node.getHead().IsBefore(selected)
	})
}

// checkMayStayBehind requires a reason for which the replica has not followed into the latest history.
func (n *replicaNode) checkMayStayBehind() {
	own, forkCount := n.getOracle(n.storage.GetHistoryID()), 0
	if !n.hasMajorityOfFork() || n.disk.isFaulty() {
		return
	}
	status := n.core.GetStatus()
	for o := n.oracle; o != own; o = o.parent {
		forkCount++
		if o.parent == nil || forkCount > wire.MaxForkCount || o.fork.Head.IsBefore(n.getHead()) ||
			status.CommitOp > o.fork.Head.Op {
			return
		}
	}
	failf("%s does not follow the fork, although its log ends before it\n%s", n.name, n.describeNodes())
}
