package replica

import (
	"bytes"
	"maps"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A gateway that does not reach the primary sends its packs to another replica. They travel from peer to
// peer toward the primary, and their results return along the same path. The primary keeps its role unless a
// majority of the replicas cannot deliver them either, so a gateway with a fault of its own disturbs no other.

const (
	// maxRouteCount bounds the gateways for which a replica forwards.
	maxRouteCount = 8192
	// routeTicks is for how long the route of a gateway outlasts its last pack, at least.
	routeTicks = 6000
)

type forwardingState struct {
	path  primaryPath
	links [wire.MaxReplicaCount]forwardingLink
	// linkView is the view at the last call of checkForwardingLinks.
	linkView uint64
	// routes has an entry for each gateway whose last pack came from a peer.
	routes map[uint64]gatewayRoute
}

// primaryPath leads from a backup to the primary of view. It is zero if there is none.
type primaryPath struct {
	view uint64
	// length is wire.ReplicaState.PrimaryPathLength.
	length   uint8
	nextPeer int
}

type gatewayRoute struct {
	peer         int
	lastPackTick int
}

func (r *Replica) getPrimaryPathLength() uint8 {
	switch {
	case r.protocol.IsServing():
		return 1
	case r.forwarding.path.view == r.protocol.GetView():
		return r.forwarding.path.length
	default:
		return 0
	}
}

func (r *Replica) canForward() bool { return r.getPrimaryPathLength() > 1 }

// updateForwarding runs at each tick.
func (r *Replica) updateForwarding() {
	f := &r.forwarding
	if r.tick%routeTicks == 0 {
		maps.DeleteFunc(f.routes, func(_ uint64, route gatewayRoute) bool {
			return r.tick-route.lastPackTick > routeTicks
		})
	}
	r.checkForwardingLinks()
	r.protocol.SetPrimaryLinkFailed(r.hasForwardingLinkFailed(r.protocol.GetPrimaryIndex()))
	path := r.findPrimaryPath()
	if r.canForward() && path != f.path {
		// Packs may be lost on the old path. A tick without a path makes the gateways resend them.
		path = primaryPath{}
	}
	f.path = path
}

// findPrimaryPath returns the shortest path over links that work in both directions.
func (r *Replica) findPrimaryPath() (path primaryPath) {
	if r.protocol.GetPrimaryIndex() == r.Index {
		return primaryPath{}
	}
	for index := range r.ReplicaCount {
		state, _ := r.protocol.GetPeerState(index)
		isUsable := r.isPeerReachable(index) && !r.hasForwardingLinkFailed(index) &&
			state.View == r.protocol.GetView() && state.PrimaryPathLength != 0 &&
			int(state.PrimaryPathLength) < r.ReplicaCount
		if isUsable && (path.length == 0 || state.PrimaryPathLength+1 < path.length) {
			path = primaryPath{view: state.View, length: state.PrimaryPathLength + 1, nextPeer: index}
		}
	}
	return path
}

// forwardPack drops pack if there is no path. The gateway resends it.
func (r *Replica) forwardPack(pack []byte, hopCount uint64) {
	if r.canForward() {
		r.sendForwarded(r.forwarding.path.nextPeer, wire.PeerForwardedPack, 0, pack, hopCount)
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
	r.forwarding.links[peer].outbound.sentSequence = message.Sequence
	r.environment.SendToPeer(peer, message)
}

func (r *Replica) handleForwardedMessage(message *wire.PeerMessage) {
	r.forwarding.links[message.Sender].inbound.recordArrival(message.Sequence)
	if message.Type == wire.PeerForwardedPack {
		r.handleForwardedPack(message)
	} else {
		r.sendResult(message.First, message.Body, message.Last)
	}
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
