package replica

import (
	"bytes"
	"maps"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A gateway that does not reach the primary sends its packs to another replica. They travel from peer to
// peer toward the primary, and their results return along the same path. The primary keeps its role unless a
// majority of the replicas cannot deliver them either, so a gateway with a fault of its own disturbs no other.

const (
	// maxRouteCount bounds the gateways for which a replica forwards.
	maxRouteCount = 8192
	// A route is removed between routeTicks and 2*routeTicks after the last pack of its gateway.
	routeTicks = 6000
)

// packForwarder routes packs toward the primary, and results toward their gateways.
type packForwarder struct {
	*coreContext
	protocol *vsr.Replica
	// queuePack takes a verified pack on the serving primary.
	queuePack func(multibatch.PackHeader, wire.PackMessage)

	path  primaryPath
	links [wire.MaxMemberCount]forwardingLink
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

func (f *packForwarder) getPrimaryPathLength() uint8 {
	switch {
	case f.protocol.IsServing():
		return 1
	case f.path.view == f.protocol.GetView():
		return f.path.length
	default:
		return 0
	}
}

func (f *packForwarder) canForward() bool { return f.getPrimaryPathLength() > 1 }

// updatePath runs at each tick.
func (f *packForwarder) updatePath() {
	if f.tick%routeTicks == 0 {
		maps.DeleteFunc(f.routes, func(_ uint64, route gatewayRoute) bool {
			return f.tick-route.lastPackTick > routeTicks
		})
	}
	f.checkForwardingLinks()
	f.protocol.SetPrimaryLinkFailed(f.hasForwardingLinkFailed(f.protocol.GetPrimaryIndex()))
	path := f.findPrimaryPath()
	if f.canForward() && path != f.path {
		// Packs may be lost on the old path. A tick without a path makes the gateways resend them.
		path = primaryPath{}
	}
	f.path = path
}

// findPrimaryPath returns the shortest path over links that work in both directions.
func (f *packForwarder) findPrimaryPath() (path primaryPath) {
	if f.protocol.GetPrimaryIndex() == f.index {
		return primaryPath{}
	}
	for index := range f.membership.Members.IterateSlots {
		state, _ := f.protocol.GetPeerState(index)
		isUsable := f.protocol.IsPeerReachable(index) && !f.hasForwardingLinkFailed(index) &&
			state.View == f.protocol.GetView() && state.PrimaryPathLength != 0 &&
			int(state.PrimaryPathLength) < f.membership.Members.GetCount()
		if isUsable && (path.length == 0 || state.PrimaryPathLength+1 < path.length) {
			path = primaryPath{view: state.View, length: state.PrimaryPathLength + 1, nextPeer: index}
		}
	}
	return path
}

// removeRoute makes the results of gateway use its direct link.
func (f *packForwarder) removeRoute(gateway uint64) { delete(f.routes, gateway) }

// forwardPack drops pack if there is no path. The gateway resends it.
func (f *packForwarder) forwardPack(pack []byte, hopCount uint64) {
	if f.canForward() {
		f.sendForwarded(f.path.nextPeer, wire.PeerForwardedPack, 0, pack, hopCount)
	}
}

// sendForwarded copies body. hopCount is the number of peer links that it has crossed, which ends any loop.
func (f *packForwarder) sendForwarded(
	peer int, messageType wire.PeerMessageType, gateway uint64, body []byte, hopCount uint64,
) {
	if hopCount >= uint64(f.membership.Members.GetCount()) {
		return
	}
	message := f.protocol.NewMessage(messageType)
	message.First, message.Last, message.Body = gateway, hopCount+1, bytes.Clone(body)
	f.links[peer].outbound.sentSequence = message.Sequence
	f.environment.SendToPeer(peer, message)
}

func (f *packForwarder) handleForwardedMessage(message *wire.PeerMessage) {
	f.links[message.Sender].inbound.recordArrival(message.Sequence)
	if message.Type == wire.PeerForwardedPack {
		f.handleForwardedPack(message)
	} else {
		f.sendResult(message.First, message.Body, message.Last)
	}
}

func (f *packForwarder) handleForwardedPack(message *wire.PeerMessage) {
	header, err := verifyPack(message.Body, f.limits.PrepareBytes)
	if err != nil {
		f.logger.Warn("ignoring a forwarded pack", "sender", message.Sender, "error", err)
		return
	}
	routes := f.routes
	if _, hasRoute := routes[header.ID.Gateway]; !hasRoute && len(routes) >= maxRouteCount {
		return
	}
	routes[header.ID.Gateway] = gatewayRoute{peer: int(message.Sender), lastPackTick: f.tick}
	if f.protocol.IsServing() {
		f.queuePack(header, wire.PackMessage{Pack: message.Body})
	} else {
		f.forwardPack(message.Body, message.Last)
	}
}

// sendResult returns a result pack along the route of the gateway's last pack.
func (f *packForwarder) sendResult(gateway uint64, resultPack []byte, hopCount uint64) {
	if route, hasRoute := f.routes[gateway]; hasRoute {
		f.sendForwarded(route.peer, wire.PeerForwardedResult, gateway, resultPack, hopCount)
	} else {
		f.environment.SendResult(gateway, resultPack)
	}
}
