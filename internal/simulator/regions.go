package simulator

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// drawRegions puts most of the spare slots into a second region.
func (s *simulation) drawRegions() {
	for slot := s.parameters.replicaCount; slot < len(s.replicas); slot++ {
		s.regions[slot] = drawOneOf(s.random, "west", "west", "west", "west", "west", "west", "north", "")
	}
}

// loadRegions sometimes gives the replica an outdated cluster file.
func (n *replicaNode) loadRegions() {
	if n.regions != (wire.Regions{}) && n.drawChance(0.95) {
		n.core.SetRegions(n.regions)
	}
}

// scheduleRegionLosses stops or cuts off the voters while a region has enough standbys. The operator then
// tries to promote that region for 1.5 s.
func (s *simulation) scheduleRegionLosses() {
	s.scheduleWhileInjecting(s.drawDelay(400*time.Millisecond), func() {
		s.scheduleRegionLosses()
		region := s.regions.FindRegion(s.random.IntN(len(s.replicas)))
		if !s.canPromote(region) {
			return
		}
		if s.parameters.losesOps() {
			s.loseRegionAfterLag(region)
			return
		}
		s.loseRegion(region)
		for attempt := range time.Duration(30) {
			s.scheduleWhileInjecting(attempt*50*time.Millisecond, func() { s.promoteRegion(region) })
		}
	})
}

func (s *simulation) canPromote(region wire.MemberSet) bool {
	return wire.CheckVoterCount((region & s.regions.FindStandbys(s.getMembership())).GetCount()) == nil
}

func (s *simulation) hasStandbyRegion() bool {
	return slices.ContainsFunc(s.replicas, func(node *replicaNode) bool {
		return s.canPromote(s.regions.FindRegion(node.index))
	})
}

// loseRegionAfterLag lets the standbys lag first. The operator then promotes them, whatever their logs lack.
func (s *simulation) loseRegionAfterLag(region wire.MemberSet) {
	standbys, duration := region&s.regions.FindStandbys(s.getMembership()), s.drawDelay(100*time.Millisecond)
	promotedIDs := s.getMembership().GetIDs(standbys)
	for slot := range standbys.IterateSlots {
		s.replicas[slot].delayLog(duration)
	}
	s.scheduleWhileInjecting(duration, func() {
		s.loseRegion(region)
		for slot := range standbys.IterateSlots {
			if node := s.replicas[slot]; s.drawChance(0.3) {
				node.stop(stopPowerLoss)
				node.start()
			}
		}
		s.repeatRecoverCommand(promotedIDs)
	})
}

// findPromotedMembership returns nil unless promotedIDs are members of which at most a minority has a bad disk.
func (s *simulation) findPromotedMembership(promotedIDs []int) *wire.Membership {
	next := *s.getMembership()
	next.Voters, next.FirstView = 0, wire.GetNextEpochView(next.FirstView)
	for _, id := range promotedIDs {
		if !next.IsMember(id) {
			return nil
		}
		next.Voters |= 1 << wire.GetSlot(id)
	}
	if s.countBadDisks(&next, nil) > next.GetMinority() {
		return nil
	}
	return &next
}

func (s *simulation) loseRegion(survivors wire.MemberSet) {
	isPowerLoss, duration := s.drawChance(0.5), s.drawDelay(time.Second)
	for _, voter := range s.getVoters() {
		if isPowerLoss {
			voter.stop(stopPowerLoss)
			s.scheduleWhileInjecting(duration, voter.start)
			continue
		}
		for _, standby := range s.selectReplicas(func(n *replicaNode) bool { return survivors.Contains(n.index) }) {
			s.network.isBlocked[voter.node][standby.node], s.network.isBlocked[standby.node][voter.node] = true, true
		}
		for _, gateway := range s.gateways {
			s.network.isBlocked[gateway.node][voter.node] = true
		}
		s.scheduleWhileInjecting(duration, s.network.unblockAll)
	}
}

// promoteRegion loses no committed op: it calls a standby whose log no voter has exceeded.
func (s *simulation) promoteRegion(region wire.MemberSet) {
	next := *s.getMembership()
	next.Voters = region & s.regions.FindStandbys(&next)
	if next.Voters == 0 || s.countBadDisks(&next, nil) > next.GetMinority() {
		return
	}
	for slot := range next.Voters.IterateSlots {
		if node := s.replicas[slot]; node.core != nil && !node.hasBadDisk() && node.hasLatestEpoch() &&
			!node.getHead().IsBefore(s.oracle.latestPosition) && node.tryForceQuorum(next.GetIDs(next.Voters)...) {
			s.counters[CounterPromotion]++
			next.FirstView = wire.GetNextEpochView(next.FirstView)
			s.forks.promoted = &next
			return
		}
	}
}
