package vsr

import (
	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The primary sends each prepare to one standby of a region, and names the others in that message. This relay sends
// them the prepare from its own log, as a repair response would. Repair replaces what a relay loses.
// See journal/4000-standby-region.md.

// relayTimeoutTicks is for how long another standby of its region may be ahead of a relay.
const relayTimeoutTicks = 10

// relayState belongs to the primary.
type relayState struct {
	// targets holds, for each relay, the standbys that it supplies.
	targets [wire.MaxMemberCount]wire.MemberSet
	// omittedMask has those, and the silent standbys. The primary sends them no prepare.
	omittedMask wire.MemberSet
	// sampledHeads holds the head of each peer at the last multiple of relayTimeoutTicks.
	sampledHeads [wire.MaxMemberCount]wire.Position
}

// SetRegions replaces the regions of the members.
func (r *Replica) SetRegions(regions wire.Regions) { r.regions = regions }

// FindStandbys returns the learners in regions without a voter.
func (r *Replica) FindStandbys() wire.MemberSet { return r.regions.FindStandbys(r.membership) }

// IsStandby reports whether this replica is among FindStandbys.
func (r *Replica) IsStandby() bool { return r.FindStandbys().Contains(r.Index) }

func (r *Replica) isInOwnRegion(index int) bool { return r.regions[index] == r.regions[r.Index] }

// selectRelays runs at each tick of the primary. A standby that no relay reaches gets its prepares directly.
func (r *Replica) selectRelays() {
	relays := &r.primary.relays
	var candidateMask, workingMask, silentMask wire.MemberSet
	for index := range r.FindStandbys().IterateSlots {
		if r.detector.GetHealth(index) == failuredetector.Responsive {
			candidateMask |= 1 << index
		} else if !r.detector.IsLive(index) {
			silentMask |= 1 << index
		}
		if relays.targets[index] != 0 && !r.isRelayLagging(index) {
			workingMask |= 1 << index
		}
	}
	relays.targets, relays.omittedMask = [wire.MaxMemberCount]wire.MemberSet{}, silentMask
	for candidateMask != 0 {
		relay := r.findLatestHead(candidateMask & workingMask)
		if relay < 0 {
			relay = r.findLatestHead(candidateMask)
		}
		region := r.regions.FindRegion(relay) & r.membership.Members
		for index := range (region & r.peers[relay].state.LivePeerMask).IterateSlots {
			if r.peers[index].state.LivePeerMask.Contains(relay) {
				relays.targets[relay] |= 1 << index
			}
		}
		relays.omittedMask |= relays.targets[relay]
		candidateMask &^= region
	}
	if r.tick%relayTimeoutTicks == 0 {
		for index, peer := range r.iteratePeers {
			relays.sampledHeads[index] = peer.state.Head
		}
	}
}

func (r *Replica) isRelayLagging(relay int) bool {
	for index := range r.primary.relays.targets[relay].IterateSlots {
		if r.tick%relayTimeoutTicks == 0 && r.peers[relay].state.Head.IsBefore(r.primary.relays.sampledHeads[index]) {
			return true
		}
	}
	return false
}

// findLatestHead returns the peer in mask with the latest log, or -1.
func (r *Replica) findLatestHead(mask wire.MemberSet) int {
	latest := -1
	for index := range mask.IterateSlots {
		if latest < 0 || r.peers[latest].state.Head.IsBefore(r.peers[index].state.Head) {
			latest = index
		}
	}
	return latest
}

func (r *Replica) newPrepareMessage(prepare *wire.Prepare) *wire.PeerMessage {
	message := r.NewMessage(wire.PeerPrepare)
	message.Prepares = []*wire.Prepare{prepare}
	return message
}

// sendPrepare sends a new prepare of the primary.
func (r *Replica) sendPrepare(prepare *wire.Prepare) {
	relays, message := &r.primary.relays, r.newPrepareMessage(prepare)
	for index := range r.iteratePeers {
		if targets := relays.targets[index]; targets != 0 {
			withTargets := *message
			withTargets.First = uint64(targets)
			r.host.Send(index, &withTargets)
		} else if !relays.omittedMask.Contains(index) {
			r.host.Send(index, message)
		}
	}
}

// relayPrepare follows receivePrepares for a wire.PeerPrepare.
func (r *Replica) relayPrepare(received *wire.PeerMessage) {
	targets := wire.MemberSet(received.First) & r.membership.Members &^ r.getOwnMask()
	if targets == 0 || len(received.Prepares) == 0 {
		return
	}
	prepare := r.log.getPrepare(received.Prepares[0].Op)
	if prepare == nil || prepare.Checksum != received.Prepares[0].Checksum {
		return
	}
	message := r.newPrepareMessage(prepare)
	for index := range targets.IterateSlots {
		r.host.Send(index, message)
	}
}
