package replica

import (
	"bytes"
	"maps"

	"github.com/palomar-seats/packlog/internal/wire"
)

// A gateway that does not reach the primary sends its packs to another replica. They travel from peer to
// peer toward the primary, and their results return along the same path. The primary keeps its role, so a
// gateway with a fault of its own disturbs no other.

const (
	// maxRouteCount bounds the gateways for which a replica forwards.
	maxRouteCount = 8192
	// routeTicks is for how long the route of a gateway outlasts its last pack, at least.
	routeTicks = 6000
)

type forwardingState struct {
	// primaryPathLength is wire.ReplicaState.PrimaryPathLength. nextPeer is on that path if it exceeds 1.
	primaryPathLength uint8
	nextPeer          int
	// routes has an entry for each gateway whose last pack came from a peer.
	routes map[uint64]gatewayRoute
}

type gatewayRoute struct {
	peer         int
	lastPackTick int
}

func (f *forwardingState) canForward() bool { return f.primaryPathLength > 1 }

// updateForwarding runs at each tick, and selects the shortest path over links that work in both directions.
func (r *Replica) updateForwarding() {
	f := &r.forwarding
	if r.tick%routeTicks == 0 {
		maps.DeleteFunc(f.routes, func(_ uint64, route gatewayRoute) bool { return r.tick-route.lastPackTick > routeTicks })
	}
	f.primaryPathLength = 0
	if r.protocol.IsServing() {
		f.primaryPathLength = 1
		return
	}
	for index := range r.ReplicaCount {
		state, isLive := r.protocol.GetPeerState(index)
		isUsable := isLive && state.HeardMask&(1<<r.Index) != 0 && state.View == r.protocol.GetView() &&
			state.PrimaryPathLength != 0 && int(state.PrimaryPathLength) < r.ReplicaCount
		if isUsable && (f.primaryPathLength == 0 || state.PrimaryPathLength+1 < f.primaryPathLength) {
			f.primaryPathLength, f.nextPeer = state.PrimaryPathLength+1, index
		}
	}
}

// forwardPack drops pack if there is no path. The gateway resends it.
func (r *Replica) forwardPack(pack []byte, hopCount uint64) {
	if r.forwarding.canForward() {
		r.sendForwarded(r.forwarding.nextPeer, wire.PeerForwardedPack, 0, pack, hopCount)
	}
}

// sendForwarded copies body. hopCount is the number of peer links that it has crossed, which ends any loop.
func (r *Replica) sendForwarded(
	peer int, messageType wire.PeerMessageType, gateway uint64, body []byte, hopCount uint64,
) {
	if hopCount >= uint64(r.ReplicaCount) {
		return
	}
	message := r.protocol.NewMessage(messageType)
	message.First, message.Last, message.Body = gateway, hopCount+1, bytes.Clone(body)
	r.environment.SendToPeer(peer, message)
}

func (r *Replica) handleForwardedPack(message *wire.PeerMessage) {
	header, err := r.verifyPack(message.Body)
	if err != nil {
		r.Logger.Warn("ignoring a forwarded pack", "sender", message.Sender, "error", err)
		return
	}
	routes := r.forwarding.routes
	if _, hasRoute := routes[header.ID.Gateway]; !hasRoute && len(routes) >= maxRouteCount {
		return
	}
	routes[header.ID.Gateway] = gatewayRoute{peer: int(message.Sender), lastPackTick: r.tick}
	if r.protocol.IsServing() {
		r.queuePack(header, wire.PackMessage{Pack: message.Body})
	} else {
		r.forwardPack(message.Body, message.Last)
	}
}

// sendResult returns a result pack by the way that the gateway's last pack has come.
func (r *Replica) sendResult(gateway uint64, resultPack []byte, hopCount uint64) {
	if route, hasRoute := r.forwarding.routes[gateway]; hasRoute {
		r.sendForwarded(route.peer, wire.PeerForwardedResult, gateway, resultPack, hopCount)
	} else {
		r.environment.SendResult(gateway, resultPack)
	}
}
