package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// directRetryFactor times Options.LinkTimeout is for how long the gateway avoids a primary that it hears and
// that receives no pack. A new link may work only for small frames, and each attempt stalls the clients.
const directRetryFactor = 3

// forwardingState is zero while the gateway sends its packs straight to the primary.
type forwardingState struct {
	// isActive says that Gateway.primaryIndex is a backup, which forwards packs and results. It stays set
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
func (g *Gateway) selectRoute(replicaIndex int, status wire.GatewayStatus) {
	isCurrent := g.primaryIndex == replicaIndex
	switch {
	case status.IsPrimary:
		if g.shouldFollowPrimary(replicaIndex, status.View) {
			g.statistics.PrimaryChangeCount++
			g.setRoute(replicaIndex, forwardingState{})
		}
	case isCurrent && g.forwarding.isActive && status.CanForward:
		if status.View != g.forwarding.view {
			g.setRoute(replicaIndex, forwardingState{isActive: true, view: status.View, startTime: g.forwarding.startTime})
		}
	case isCurrent:
		g.primaryIndex = noPrimary
	case status.CanForward && g.isDelivering(replicaIndex) && (g.isAwaitingForwarder() || g.hasRouteFailed()):
		g.startForwarding(replicaIndex, status.View)
	}
}

func (g *Gateway) isAwaitingForwarder() bool {
	return g.forwarding.isActive && g.primaryIndex == noPrimary
}

func (g *Gateway) startForwarding(replicaIndex int, view uint64) {
	forwarding := forwardingState{isActive: true, view: view, startTime: g.now}
	switch {
	case g.forwarding.isActive && g.forwarding.view == view:
		forwarding.directRetryTime = g.forwarding.directRetryTime
	case g.primaryIndex != noPrimary && g.now-g.replicas[g.primaryIndex].heardTime < g.options.ReplicaSilenceTimeout:
		forwarding.directRetryTime = g.now + directRetryFactor*g.options.LinkTimeout
	}
	g.setRoute(replicaIndex, forwarding)
}

func (g *Gateway) shouldFollowPrimary(replicaIndex int, view uint64) bool {
	if g.primaryIndex == noPrimary {
		return view != g.forwarding.view || g.now >= g.forwarding.directRetryTime || g.hasRouteFailed()
	}
	currentView := g.replicas[g.primaryIndex].status.View
	if view != currentView || !g.forwarding.isActive {
		return view > currentView
	}
	return g.primaryIndex == replicaIndex || g.now >= g.forwarding.directRetryTime && g.isDelivering(replicaIndex)
}

func (g *Gateway) hasRouteFailed() bool {
	return min(g.getPrimaryOutage(), g.now-g.forwarding.startTime) >= 2*g.options.ReplicaSilenceTimeout
}

// isRouteWorking takes no backup on trust: each further one would hide the outage from the clients for longer.
func (g *Gateway) isRouteWorking() bool {
	isUnconfirmed := g.forwarding.isActive && g.packer.packs.GetLength() > 0 &&
		g.replicas[g.primaryIndex].confirmationTime <= g.forwarding.startTime
	return g.isDelivering(g.primaryIndex) && !isUnconfirmed
}

// isDelivering allows for a confirmation, which takes a round trip and a heartbeat interval.
func (g *Gateway) isDelivering(replicaIndex int) bool {
	return g.replicas[replicaIndex].getDeliveryDelay(g.now) < 2*g.options.ReplicaSilenceTimeout
}

func (g *Gateway) setRoute(replicaIndex int, forwarding forwardingState) {
	g.primaryIndex, g.forwarding, g.packer.resendExponent = replicaIndex, forwarding, 0
	g.rewindPacks()
}
