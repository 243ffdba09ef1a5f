package server

import (
	"time"

	"github.com/palomar-seats/packlog/internal/transport"
	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	// maxLinkBacklogBytes is the unsent output beyond which messages to a peer are dropped, and a
	// gateway's link is closed. Repair and resending make up for them.
	maxLinkBacklogBytes = 16 << 20
	peerDialTimeout     = 2 * time.Second
	peerRedialInterval  = 100 * time.Millisecond
	// peerSilenceTimeout is when the links to a silent peer are dialed anew. That resolves its name
	// again, and avoids TCP's long retransmission backoff after a partition.
	peerSilenceTimeout = 2 * time.Second
)

// outboundLink is a connection on which a replica sends to a peer. It receives on the links that
// the peer dials.
type outboundLink struct {
	host     *replicaHost
	peer     int
	kind     wire.LinkKind
	conn     *transport.Conn
	dialTime time.Duration
	// lastRefusal is logged only when it changes.
	lastRefusal string
}

// peerLinks are the links to one peer.
type peerLinks struct {
	// links holds the control link, the bulk link and the repair links.
	links     []*outboundLink
	heardTime time.Duration
	// repairCount counts the messages for the repair links, which take turns.
	repairCount uint
}

const (
	controlLinkIndex = iota
	bulkLinkIndex
	firstRepairLinkIndex
)

func newPeerLinks(host *replicaHost, peer int) peerLinks {
	links := []*outboundLink{{host: host, peer: peer, kind: wire.LinkControl}, {host: host, peer: peer, kind: wire.LinkBulk}}
	for offset := range wire.LinkKind(wire.RepairLinkCount) {
		links = append(links, &outboundLink{host: host, peer: peer, kind: wire.LinkRepair + offset})
	}
	return peerLinks{links: links}
}

// selectConn returns the connection for the next message of messageType, or nil.
func (p *peerLinks) selectConn(messageType wire.PeerMessageType) *transport.Conn {
	if !messageType.IsBulk() {
		return p.links[controlLinkIndex].conn
	}
	if messageType == wire.PeerRepairResponse || messageType == wire.PeerChunks {
		p.repairCount++
		if conn := p.links[firstRepairLinkIndex+p.repairCount%wire.RepairLinkCount].conn; conn != nil && conn.IsOpen() {
			return conn
		}
	}
	return p.links[bulkLinkIndex].conn
}

// SendToPeer implements replica.Environment.
func (h *replicaHost) SendToPeer(index int, message *wire.PeerMessage) {
	conn := h.peers[index].selectConn(message.Type)
	if conn == nil || !conn.IsOpen() || conn.GetBufferedByteCount() > maxLinkBacklogBytes || h.shouldDrop(h.options.Index, index) {
		return
	}
	h.scratch = wire.AppendPeerMessageHeader(h.scratch[:0], message)
	conn.Write(h.scratch)
	for payload := range message.GetPayloads {
		conn.WriteImmutable(payload)
	}
	if message.Type == wire.PeerPrepare || message.Type == wire.PeerPrepareOutline || message.Type == wire.PeerPrepareOK {
		conn.Flush() // A commit waits for these, so they must not wait for the rest of the iteration.
	}
}

// HasUnsentPrepares implements replica.Environment.
func (h *replicaHost) HasUnsentPrepares() bool {
	for _, peer := range h.peers {
		for _, link := range peer.links[bulkLinkIndex:] {
			if link.conn != nil && link.conn.GetBufferedByteCount() > 0 {
				return true
			}
		}
	}
	return false
}

func (h *replicaHost) shouldDrop(from, to int) bool {
	return h.options.DropMessage != nil && h.options.DropMessage(from, to)
}

// maintainOutboundLinks dials the links that are down and resets those to silent peers.
func (h *replicaHost) maintainOutboundLinks(now time.Duration) {
	for index := range h.peers {
		if index == h.options.Index {
			continue
		}
		peer := &h.peers[index]
		for _, link := range peer.links {
			switch {
			case link.conn == nil && now-link.dialTime >= peerRedialInterval:
				link.dial(now)
			case link.conn != nil && link.conn.IsOpen() && now-max(link.dialTime, peer.heardTime) > peerSilenceTimeout:
				link.conn.Reset()
			}
		}
	}
}

func (l *outboundLink) dial(now time.Duration) {
	options := &l.host.options
	l.dialTime = now
	l.conn = l.host.loop.Dial(options.Cluster.GetCurrent().Replicas[l.peer].PeerAddress, transport.DialOptions{
		TLS:     options.Credentials.NewPeerDialerTLSConfig(l.peer),
		Timeout: peerDialTimeout,
	}, l)
	l.conn.Write(wire.AppendLinkHello(nil, wire.LinkHello{
		ClusterID:         options.Cluster.ClusterID,
		ConfigurationHash: l.host.configurationHash,
		Sender:            uint64(options.Index),
		Kind:              l.kind,
		Target:            uint8(l.peer),
	}))
}

// HandleOpen implements transport.Handler.
func (l *outboundLink) HandleOpen(*transport.Conn) {
	if l.kind == wire.LinkControl {
		l.host.core.HandlePeerConnect(l.peer)
	}
}

// HandleData implements transport.Handler. The only input is a refusal.
func (l *outboundLink) HandleData(conn *transport.Conn, data []byte) int {
	frame, size, err := wire.ParseLinkFrame(data)
	if err == nil && size == 0 {
		return 0
	}
	refusal := string(frame.Payload)
	if err != nil {
		refusal = err.Error()
	}
	if refusal != l.lastRefusal {
		l.lastRefusal = refusal
		l.host.options.Logger.Error("a peer refused the link", "peer", l.peer, "reason", refusal)
	}
	conn.Close()
	return len(data)
}

// HandleClose implements transport.Handler.
func (l *outboundLink) HandleClose(*transport.Conn, error) { l.conn = nil }
