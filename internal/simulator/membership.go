package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// simulation.replicas has one machine for each slot. A removed replica keeps its machine, and may run on, until a new
// member takes the slot.

// membershipState describes the epochs of the latest history.
type membershipState struct {
	// committed holds each membership that a replica has announced, the latest last.
	committed []wire.Membership
	// proposed holds those that a primary has prepared since.
	proposed []wire.Membership
}

func (s *simulation) getMembership() *wire.Membership {
	return &s.memberships.committed[len(s.memberships.committed)-1]
}

// listPendingMemberships returns those that may yet begin. A promotion ends with the process that has not synced it.
func (s *simulation) listPendingMemberships() []wire.Membership {
	if s.isForkPending() && s.forks.promoted != nil {
		return append(slices.Clip(s.memberships.proposed), *s.forks.promoted)
	}
	return s.memberships.proposed
}

// findMembership returns that of view.
func (s *simulation) findMembership(view uint64) *wire.Membership {
	for _, membership := range slices.Backward(s.memberships.committed) {
		if membership.HasView(view) {
			return &membership
		}
	}
	return s.getMembership()
}

func (s *simulation) selectReplicas(isSelected func(*replicaNode) bool) []*replicaNode {
	return slices.DeleteFunc(slices.Clone(s.replicas), func(node *replicaNode) bool { return !isSelected(node) })
}

func (s *simulation) getMembers() []*replicaNode { return s.selectReplicas((*replicaNode).isMember) }

func (s *simulation) getVoters() []*replicaNode { return s.selectReplicas((*replicaNode).isVoter) }

func (n *replicaNode) isMember() bool { return n.getMembership().IsMember(n.id) }

func (n *replicaNode) isVoter() bool { return n.getMembership().IsVoter(n.id) }

// getVotersAfter returns count voters from the slot after that of node on.
func (s *simulation) getVotersAfter(node *replicaNode, count int) []*replicaNode {
	first := s.getMembership().Voters.GetRank(node.index + 1)
	return slices.Repeat(s.getVoters(), 2)[first:][:count]
}

// getInitialMembership returns what the cluster file of the replica would list.
func (n *replicaNode) getInitialMembership() wire.Membership {
	if n.listedMembership.Members == 0 {
		return wire.NewMembership(n.parameters.replicaCount)
	}
	return n.listedMembership
}

// listMembership returns the part of membership that a cluster file has.
func listMembership(membership *wire.Membership) wire.Membership {
	return wire.Membership{
		Members: membership.Members, Voters: membership.Voters, IDs: membership.IDs, NextID: membership.NextID,
	}
}

// observeMembership requires one membership for each epoch of a history, and provides the machines of new members.
func (s *simulation) observeMembership(message *wire.PeerMessage) {
	next := message.Membership
	if message.HistoryID.IsZero() || message.HistoryID != s.forks.historyID {
		return
	}
	if next.GetEpoch() <= s.getMembership().GetEpoch() {
		if known := s.findMembership(next.FirstView); next != *known {
			failf("P2: epoch %d has the memberships %+v and %+v", next.GetEpoch(), *known, next)
		}
		return
	}
	s.tracef("epoch %d has the members %+v", next.GetEpoch(), next)
	s.counters[CounterMembershipChange]++
	if next.Voters != s.getMembership().Voters {
		s.counters[CounterVoterChange]++
	}
	s.memberships = membershipState{committed: append(s.memberships.committed, next)}
	for slot := range next.Members.IterateSlots {
		if previous := s.replicas[slot]; previous.id != next.GetID(slot) {
			s.provideMachine(previous, &next)
		}
	}
}

// observeForkMembership takes that with which a forced quorum has begun its history.
func (s *simulation) observeForkMembership(membership wire.Membership) {
	s.memberships = membershipState{committed: append(s.memberships.committed, membership)}
}

func (s *simulation) provideMachine(previous *replicaNode, membership *wire.Membership) {
	node := &replicaNode{
		process: process{simulation: s, name: previous.name, node: previous.node},
		index:   previous.index, id: membership.GetID(previous.index), disk: disk{MemoryFileSystem: s.newFileSystem()},
		listedMembership: listMembership(membership),
		commitments:      commitments{highestGeneration: previous.commitments.highestGeneration},
	}
	// The checks of the feed and the archive ask whether any disk has ever lost data.
	node.disk.damageCount, node.disk.repairedDamageCount = previous.disk.damageCount, previous.disk.damageCount
	if previous.id >= 0 {
		s.counters[CounterReusedSlot]++
	}
	s.replicas[node.index], previous.isReplaced, previous.isKeptStopped = node, true, true
	node.correctClock()
	s.schedule(0, func() {
		previous.stopOldProcess()
		previous.stop(stopKill)
		node.start()
	})
}

// scheduleMembershipChanges is an operator who asks every primary, also a replaced one, for random changes.
func (s *simulation) scheduleMembershipChanges(meanInterval time.Duration) {
	s.scheduleWhileInjecting(s.drawDelay(meanInterval), func() {
		defer s.scheduleMembershipChanges(meanInterval)
		if s.parameters.losesOps() && s.hasStandbyRegion() && s.drawChance(0.95) {
			return // A promotion that loses ops needs standbys which lag within one epoch.
		}
		for _, node := range s.replicas {
			if old := node.oldProcess.node; old != nil && s.drawChance(0.5) {
				node = old
			}
			if node.role.IsPrimary && !node.isPaused && !s.isForkPending() {
				node.changeMembership()
			}
		}
	})
}

func (n *replicaNode) changeMembership() {
	current := n.core.GetMembership()
	change := n.drawMembershipChange(&current)
	next, err := current.ApplyChange(change)
	if err != nil || n.countBadDisks(&next, nil) > next.GetMinority() || n.core.ChangeMembership(change) != nil {
		return
	}
	n.tracef("%s prepares the change %+v", n.name, change)
	next.FirstView = wire.GetNextEpochView(current.FirstView)
	n.memberships.proposed = append(n.memberships.proposed, next)
	n.finishCall()
	for range n.random.IntN(3) {
		n.scheduleWhileInjecting(n.drawDelay(drawOneOf[time.Duration](n.random, 1, 10)*n.network.meanDelay), func() {
			n.injectFault(drawOneOf(n.random, n.replicas[n.index], drawOneOf(n.random, n.getMembers()...)))
		})
	}
}

func (s *simulation) drawMembershipChange(current *wire.Membership) wire.MembershipChange {
	drawIDs := func(set wire.MemberSet, maxCount int) []int {
		ids := current.GetIDs(set)
		s.random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return ids[:min(len(ids), maxCount)]
	}
	change, learners := wire.MembershipChange{Epoch: current.GetEpoch()}, current.Members&^current.Voters
	kind := s.random.IntN(6)
	if s.regions != (wire.Regions{}) && s.drawChance(0.9) {
		if s.drawChance(0.1) { // This is a planned switch.
			region := s.regions.FindRegion(s.random.IntN(len(s.replicas)))
			change.Promote, change.Demote = current.GetIDs(learners&region), current.GetIDs(current.Voters&^region)
			return change
		}
		kind = 0
	}
	switch kind {
	case 0:
		for id := int(current.NextID); id < int(current.NextID)+wire.MaxMemberCount; id++ {
			slot := wire.GetSlot(id)
			if slot < len(s.replicas) && !current.Members.Contains(slot) && s.drawChance(0.5) {
				change.Add = append(change.Add, id)
			}
		}
	case 1:
		change.Remove = drawIDs(learners, 1+s.random.IntN(3))
	case 2:
		change.Promote = drawIDs(learners, 1)
	case 3:
		change.Demote = drawIDs(current.Voters, 1+s.random.IntN(2))
	default:
		change.Promote = drawIDs(learners, drawOneOf(s.random, 1, 2, wire.MaxReplicaCount))
		change.Demote = drawIDs(current.Voters, len(change.Promote))
	}
	return change
}

// hasBadDisk reports whether the replica may have forgotten a promise.
func (n *replicaNode) hasBadDisk() bool {
	return n.disk.isFaulty() || !n.disk.wasVerified || n.oldProcess.node != nil
}

// countBadDisks counts those of the voters of membership, as if target had one too.
func (s *simulation) countBadDisks(membership *wire.Membership, target *replicaNode) int {
	return len(s.selectReplicas(func(node *replicaNode) bool {
		return membership.IsVoter(node.id) && (node == target || node.hasBadDisk())
	}))
}

// isDiskFaultTolerated is the assumption of docs/reference/guarantees.md. Bad disks are a minority of the present
// voters, and during a change also of the previous and the next ones. Earlier voters may have more of them once the
// others are gone or have a later epoch.
func (s *simulation) isDiskFaultTolerated(target *replicaNode) bool {
	var executedEpoch uint64
	if log := s.oracle.log; len(log) > 0 {
		executedEpoch = wire.GetEpoch(log[len(log)-1].prepare.View)
	}
	return !slices.ContainsFunc(slices.Concat(s.memberships.committed, s.listPendingMemberships()),
		func(membership wire.Membership) bool {
			hasMissedChange := func(node *replicaNode) bool {
				return membership.IsVoter(node.id) && node != target && !node.hasBadDisk() &&
					wire.GetEpoch(node.commitments.durableView) <= membership.GetEpoch()
			}
			count := s.countBadDisks(&membership, target)
			return count > membership.GetMinority() && (count > s.getMembership().GetMinority() ||
				membership.GetEpoch() >= executedEpoch || slices.ContainsFunc(s.replicas, hasMissedChange))
		})
}

// isUnnamed reports whether generation was verified before the epoch of membership, which has named another one.
func (n *replicaNode) isUnnamed(generation uint64, membership *wire.Membership) bool {
	return generation != membership.Generations[n.index] &&
		n.commitments.recoveryEpochs[generation] < membership.GetEpoch()
}

// hasEpochEndedWatermark reports whether a change of the members explains the loss of the watermark of the start.
func (n *replicaNode) hasEpochEndedWatermark() bool {
	membership := n.core.GetMembership()
	if n.isUnnamed(n.watermarkGeneration, &membership) {
		n.isWatermarkExpected = false
		return true
	}
	return !membership.IsMember(n.id)
}

// isMembershipChanging reports whether a change may yet commit, or its epoch has executed no op.
func (s *simulation) isMembershipChanging() bool {
	log := s.oracle.log
	return len(s.listPendingMemberships()) > 0 ||
		len(log) > 0 && log[len(log)-1].prepare.View < s.getMembership().FirstView
}
