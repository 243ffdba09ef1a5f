package server

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// maxLinkBacklogBytes is the unsent output beyond which messages to a peer are dropped, and a gateway's link is
	// closed. The peer then requests repair, and the gateway resends its packs.
	// It must exceed replica.Limits.UncommittedBytes.
	maxLinkBacklogBytes = 16 << 20
	peerDialTimeout     = 2 * time.Second
	peerRedialInterval  = 100 * time.Millisecond
)

// outboundLink is a connection on which a replica sends to a peer. It receives on the links that
// the peer dials.
type outboundLink struct {
	host     *replicaHost
	peer     int
	kind     wire.LinkKind
	conn     *eventloop.Conn
	address  string
	dialTime time.Duration
	// acceptance is zero until the handshake is complete.
	acceptance      wire.LinkAcceptance
	lastReceiveTick int
	// lastRefusal is logged only when it changes.
	lastRefusal string
}

// peerLinks are the links to one peer.
type peerLinks struct {
	// links holds the control link, the bulk link and the repair links.
	links []*outboundLink
	// repairCount counts the messages for the repair links, which take turns.
	repairCount uint
}

const (
	controlLinkIndex = iota
	bulkLinkIndex
	firstRepairLinkIndex
)

func newPeerLinks(host *replicaHost, peer int) peerLinks {
	links := []*outboundLink{{host: host, peer: peer, kind: wire.LinkControl},
		{host: host, peer: peer, kind: wire.LinkBulk}}
	for offset := range wire.LinkKind(wire.RepairLinkCount) {
		links = append(links, &outboundLink{host: host, peer: peer, kind: wire.LinkRepair + offset})
	}
	return peerLinks{links: links}
}

func (l *outboundLink) isAccepted() bool { return l.acceptance.Version != 0 }

// selectLink returns the link for the next message of messageType.
func (p *peerLinks) selectLink(messageType wire.PeerMessageType) *outboundLink {
	if !messageType.IsBulk() {
		return p.links[controlLinkIndex]
	}
	if messageType == wire.PeerRepairResponse || messageType == wire.PeerChunks {
		p.repairCount++
		if link := p.links[firstRepairLinkIndex+p.repairCount%wire.RepairLinkCount]; link.isAccepted() {
			return link
		}
	}
	return p.links[bulkLinkIndex]
}

// SendToPeer implements replica.Environment.
func (h *replicaHost) SendToPeer(slot int, message *wire.PeerMessage) {
	if len(h.peers[slot].links) == 0 {
		return
	}
	link := h.peers[slot].selectLink(message.Type)
	conn := link.conn
	if !link.isAccepted() || conn.GetBufferedByteCount() > maxLinkBacklogBytes ||
		h.shouldDrop(h.options.Index, link.peer) {
		return
	}
	h.scratch = wire.AppendPeerMessageHeader(h.scratch[:0], message)
	conn.Write(h.scratch)
	for payload := range message.GetPayloads {
		conn.WriteImmutable(payload)
	}
	if message.Type == wire.PeerPrepare || message.Type == wire.PeerCompactPrepare ||
		message.Type == wire.PeerPrepareOK {
		conn.Flush() // These message types delay a commit, so they are flushed before the iteration ends.
	}
}

// HasUnsentPrepares implements replica.Environment.
func (h *replicaHost) HasUnsentPrepares() bool {
	for _, peer := range h.peers {
		for _, link := range peer.links {
			if link.kind != wire.LinkControl && link.conn != nil && link.conn.GetBufferedByteCount() > 0 {
				return true
			}
		}
	}
	return false
}

func (h *replicaHost) shouldDrop(from, to int) bool {
	return h.options.DropMessage != nil && h.options.DropMessage(from, to)
}

// followMembership replaces the links of each slot whose member has changed.
func (h *replicaHost) followMembership() {
	previous := h.membership
	if h.membership = h.core.GetMembership(); h.membership == previous {
		return
	}
	for slot := range previous.FindChangedSlots(&h.membership).IterateSlots {
		for _, link := range h.peers[slot].links {
			if link.conn != nil {
				link.conn.Close()
			}
		}
		h.peers[slot] = peerLinks{}
		if index := h.membership.GetID(slot); index >= 0 && index != h.options.Index {
			h.peers[slot] = newPeerLinks(h, index)
		}
	}
	h.checkInboundIdentities()
}

// followRegions follows the reloads of the cluster file.
func (h *replicaHost) followRegions() {
	if regions := h.options.Cluster.GetCurrent().GetRegions(); regions != h.regions {
		h.regions = regions
		h.core.SetRegions(regions)
	}
}

// maintainOutboundLinks dials the links that are down and resets those that are stale.
func (h *replicaHost) maintainOutboundLinks(now time.Duration) {
	h.followMembership()
	h.followRegions()
	for index := range h.peers {
		for _, link := range h.peers[index].links {
			switch {
			case link.conn == nil && now-link.dialTime >= peerRedialInterval:
				link.dial(now)
			case link.conn != nil && link.conn.IsOpen() && link.isStale(now):
				link.conn.Reset()
			}
		}
	}
}

// isStale reports whether the link is silent, or leads to the old address of a peer that has moved. If only
// DNS has changed, the peer's messages come from another incarnation than the one that accepted the link.
func (l *outboundLink) isStale(now time.Duration) bool {
	incarnation, isLive := l.host.core.GetPeerIncarnation(wire.GetSlot(l.peer))
	isSuperseded := isLive && l.isAccepted() && incarnation != l.acceptance.Incarnation &&
		now-l.dialTime > minLinkTimeout
	isSilent := l.host.tick-l.lastReceiveTick > l.host.linkTimeoutTicks
	return isSilent || isSuperseded || l.address != l.getCurrentAddress()
}

func (l *outboundLink) getCurrentAddress() string {
	return getPeerAddress(l.host.options.Cluster, l.peer)
}

// getPeerAddress returns "" while the cluster file lacks the replica.
func getPeerAddress(cluster *config.Cluster, replicaIndex int) string {
	node, _ := cluster.GetCurrent().GetNode(config.NewReplicaID(replicaIndex))
	return node.PeerAddress
}

func (l *outboundLink) dial(now time.Duration) {
	options := &l.host.options
	l.dialTime, l.address = now, l.getCurrentAddress()
	if l.address == "" {
		return
	}
	l.conn = l.host.loop.Dial(l.address, eventloop.DialOptions{
		SocketOptions: eventloop.SocketOptions{IsNodeLink: true},
		TLS:           options.Credentials.NewPeerDialerTLSConfig(l.peer),
		Timeout:       peerDialTimeout,
	}, l)
	l.conn.Write(wire.AppendLinkHello(nil, wire.LinkHello{
		ClusterID:         options.Cluster.ClusterID,
		ConfigurationHash: l.host.configurationHash,
		Sender:            uint64(options.Index),
		Kind:              l.kind,
		Target:            uint8(l.peer),
		Versions:          options.LinkVersions,
		Incarnation:       l.host.core.GetIncarnation(),
	}))
}

// HandleOpen implements eventloop.Handler.
func (l *outboundLink) HandleOpen(*eventloop.Conn) { l.lastReceiveTick = l.host.tick }

// HandleData implements eventloop.Handler.
func (l *outboundLink) HandleData(conn *eventloop.Conn, data []byte) int {
	l.lastReceiveTick = l.host.tick
	consumedCount, err := handleLinkFrames(conn, data, l.handleFrame)
	if err == nil {
		return consumedCount
	}
	if refusal := err.Error(); refusal != l.lastRefusal {
		l.lastRefusal = refusal
		if l.kind == wire.LinkControl {
			l.host.options.Logger.Error("a peer refused the link", "peer", l.peer, "reason", refusal)
		}
	}
	conn.Close()
	return consumedCount
}

func (l *outboundLink) handleFrame(frame wire.LinkFrame) (err error) {
	switch frame.Type {
	case wire.LinkFrameKeepAlive:
		l.host.core.HandleServedFork(wire.ParseForkNotice(frame.Payload))
		return nil
	case wire.LinkFrameRefusal:
		return wire.ParseLinkRefusal(frame.Payload)
	case wire.LinkFrameAcceptance:
		if l.acceptance, err = wire.ParseLinkAcceptance(frame.Payload, l.host.options.LinkVersions); err != nil {
			return err
		}
		l.lastRefusal = ""
		if l.kind == wire.LinkControl {
			l.host.core.HandlePeerConnect(wire.GetSlot(l.peer))
		}
		return nil
	default:
		return fmt.Errorf("unexpected frame type %d on a dialed link", frame.Type)
	}
}

// HandleClose implements eventloop.Handler.
func (l *outboundLink) HandleClose(*eventloop.Conn, error) {
	l.conn, l.acceptance = nil, wire.LinkAcceptance{}
}
