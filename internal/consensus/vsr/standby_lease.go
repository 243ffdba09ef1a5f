package vsr

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The voters serve only under a lease from each region that can be promoted. A standby grants it by echoing a message,
// which it stops doing when it enters a fork. A fork serves only once the leases of its parent have ended.

const (
	standbyLeaseDuration = 2 * time.Second
	// forkDelayTicks exceeds standbyLeaseDuration by a margin for the rates of the clocks and for the ops in flight.
	forkDelayTicks = int(3 * time.Second / TickInterval)
)

// hasStandbyLease reports whether no fork of a standby region can serve yet, and no parent of this history still can.
func (r *Replica) hasStandbyLease() bool {
	standbys := r.FindStandbys()
	if standbys != 0 && r.metadata.HistoryID.GetForkNumber() > 0 && r.tick < r.recovery.forkTick+forkDelayTicks {
		return false
	}
	now, _ := r.host.GetTime()
	absentIDs := r.metadata.ForkRecord.Omissions.UnknownMembers[0].ListIDs()
	var grantMask wire.MemberSet
	for index := range standbys.IterateSlots {
		echo := r.peers[index].state.Echoes[r.Index]
		// The operator has given up the members that were absent at the fork.
		if echo != (wire.Echo{}) && echo.SendTime <= now && now-echo.SendTime < standbyLeaseDuration ||
			slices.Contains(absentIDs, r.membership.GetID(index)) {
			grantMask |= 1 << index
		}
	}
	for index := range standbys.IterateSlots {
		region := r.regions.FindRegion(index) & standbys
		if wire.CheckVoterCount(region.GetCount()) == nil && (region&^grantMask).GetCount() > region.GetCount()/2 {
			return false
		}
	}
	return true
}
