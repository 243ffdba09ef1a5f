package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// directRetryFactor times Options.LinkTimeout is for how long the gateway avoids a primary that it hears and
// that receives no pack. A new link may work only for small frames, and each attempt stalls the clients.
const directRetryFactor = 3

// forwardingState is zero while the gateway sends its packs straight to the primary.
type forwardingState struct {
	// isActive says that Uplink.primaryIndex is a backup, which forwards packs and results. It stays set
	// when that backup withdraws its offer, and the gateway then accepts the next offer without a delay.
	isActive bool
	view     uint64
	// directRetryTime is the earliest return to the primary of view.
	directRetryTime time.Duration
	// startTime is when the gateway selected the backup.
	startTime time.Duration
}

// selectRoute takes a new status. It follows the replica that claims to be primary in the highest view, or
// after an outage one that offers to forward. Replicas repeat their status, so a claim that is ignored now
// is considered again later.
func (u *Uplink) selectRoute(replicaIndex int, status wire.GatewayStatus) {
	isCurrent := u.primaryIndex == replicaIndex
	switch {
	case status.IsPrimary:
		if u.shouldFollowPrimary(replicaIndex, status.View) {
			u.statistics.PrimaryChangeCount++
			u.setRoute(replicaIndex, forwardingState{})
		}
	case isCurrent && u.forwarding.isActive && status.CanForward:
		if status.View != u.forwarding.view {
			forwarding := forwardingState{isActive: true, view: status.View, startTime: u.forwarding.startTime}
			u.setRoute(replicaIndex, forwarding)
		}
	case isCurrent:
		u.setPrimaryIndex(noPrimary)
	case status.CanForward && u.isDelivering(replicaIndex) && u.needsForwarder(replicaIndex):
		u.startForwarding(replicaIndex, status.View)
	}
}

// needsForwarder counts only the time for which the backup replicaIndex has been heard. After a stall of all replicas,
// each change of the route would resend the whole window (journal/421-stalls.md).
func (u *Uplink) needsForwarder(replicaIndex int) bool {
	if u.forwarding.isActive && u.primaryIndex == noPrimary {
		return true
	}
	return u.hasRouteFailed() && u.now-u.replicas[replicaIndex].silenceEndTime >= 2*u.options.ReplicaSilenceTimeout
}

func (u *Uplink) startForwarding(replicaIndex int, view uint64) {
	forwarding := forwardingState{isActive: true, view: view, startTime: u.now}
	switch {
	case u.forwarding.isActive && u.forwarding.view == view:
		forwarding.directRetryTime = u.forwarding.directRetryTime
	case u.primaryIndex != noPrimary &&
		u.now-u.replicas[u.primaryIndex].lastReceiveTime < u.options.ReplicaSilenceTimeout:
		forwarding.directRetryTime = u.now + directRetryFactor*u.options.LinkTimeout
	}
	u.setRoute(replicaIndex, forwarding)
}

func (u *Uplink) shouldFollowPrimary(replicaIndex int, view uint64) bool {
	if u.primaryIndex == noPrimary {
		return view != u.forwarding.view || u.now >= u.forwarding.directRetryTime || u.hasRouteFailed()
	}
	currentView := u.replicas[u.primaryIndex].status.View
	if view != currentView || !u.forwarding.isActive {
		return view > currentView
	}
	return u.primaryIndex == replicaIndex || u.now >= u.forwarding.directRetryTime && u.isDelivering(replicaIndex)
}

func (u *Uplink) hasRouteFailed() bool {
	return min(u.getPrimaryOutage(u.now), u.now-u.forwarding.startTime) >= 2*u.options.ReplicaSilenceTimeout
}

// isRouteWorking takes no backup on trust: each further one would hide the outage from the clients for longer.
func (u *Uplink) isRouteWorking() bool {
	isUnconfirmed := u.forwarding.isActive && u.packer.packs.GetLength() > 0 &&
		u.replicas[u.primaryIndex].confirmationTime <= u.forwarding.startTime
	return u.isDelivering(u.primaryIndex) && !isUnconfirmed
}

// isDelivering allows for a confirmation, which takes a round trip and a heartbeat interval.
func (u *Uplink) isDelivering(replicaIndex int) bool {
	return u.replicas[replicaIndex].getDeliveryDelay(u.now) < 2*u.options.ReplicaSilenceTimeout
}

func (u *Uplink) setRoute(replicaIndex int, forwarding forwardingState) {
	u.setPrimaryIndex(replicaIndex)
	u.pacer.minLinkTime = 0
	u.forwarding, u.packer.resendExponent = forwarding, 0
	u.rewindPacks()
}
