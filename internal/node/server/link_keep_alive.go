package server

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Both ends of every link send at least every keepAliveInterval, so a stateful firewall sees no idle flow.
// Each end closes a link on which it receives nothing, whatever the peer's other links carry. The dialer
// then resolves the name again, and avoids TCP's long retransmission backoff after a partition.
const (
	keepAliveInterval = 500 * time.Millisecond
	minLinkTimeout    = 2 * time.Second
)

// getLinkTimeoutTicks returns the silence after which a replica closes a link. The peer takes a closed link
// for a failure, so the result exceeds failure_timeout. As in package vsr, a missed tick is not counted, so
// a replica that was itself paused closes nothing.
func getLinkTimeoutTicks(cluster *config.Cluster) int {
	timeout := max(minLinkTimeout, time.Duration(cluster.Replica.FailureTimeout)+2*keepAliveInterval)
	return int(timeout / vsr.TickInterval)
}

func sendKeepAlive(conn *eventloop.Conn) {
	var frame [wire.LinkFrameHeaderSize]byte
	conn.Write(wire.AppendLinkFrameHeader(frame[:0], wire.LinkFrameKeepAlive, 0))
}

// maintainLinks runs at each tick.
func (h *replicaHost) maintainLinks(now time.Duration) {
	h.tick++
	h.maintainOutboundLinks(now)
	if now < h.nextKeepAliveTime {
		return
	}
	h.nextKeepAliveTime = now + keepAliveInterval
	for _, link := range h.links {
		switch {
		case h.tick-link.lastReceiveTick > h.linkTimeoutTicks:
			link.hasTimedOut = true
			link.conn.Reset()
		case link.key.kind != wire.LinkGateway: // A gateway receives a status every 50 ms.
			sendKeepAlive(link.conn)
			if link.needsForkNotice() {
				link.sendForkNotice(link.key)
			}
		}
	}
	for _, peer := range h.peers {
		for _, link := range peer.links {
			if link.isAccepted() {
				sendKeepAlive(link.conn)
			}
		}
	}
}
