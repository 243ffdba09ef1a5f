package server

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/credentials"
)

const (
	gatewayLinkDialTimeout = 3 * time.Second
	// A redial waits for a random delay below redialDelay, which doubles from minGatewayRedialDelay to
	// maxGatewayRedialDelay.
	minGatewayRedialDelay = 10 * time.Millisecond
	maxGatewayRedialDelay = 200 * time.Millisecond
)

// gatewayLink keeps the uplink connected to the replica of one slot.
type gatewayLink struct {
	owner *gatewayLoop
	// replicaIndex is -1 while the cluster file has no replica for slot.
	slot, replicaIndex int
	conn               *eventloop.Conn
	address            string
	// keepAliveTimer is nil until the first frame from the replica.
	keepAliveTimer *eventloop.Timer
	redialDelay    time.Duration
	// loggedReason suppresses equal log records until the link has worked again.
	loggedReason string
}

func (l *gatewayLink) dial() {
	options := &l.owner.node.options
	membership := options.Cluster.GetCurrent().GetMembership()
	if l.replicaIndex = membership.GetID(l.slot); l.replicaIndex < 0 {
		return
	}
	l.address = l.getCurrentAddress()
	l.conn = l.owner.loop.Dial(l.address, eventloop.DialOptions{
		SocketOptions: eventloop.SocketOptions{IsNodeLink: true},
		TLS:           options.Credentials.NewPeerDialerTLSConfig(l.replicaIndex),
		Timeout:       gatewayLinkDialTimeout,
	}, l)
}

func (l *gatewayLink) getCurrentAddress() string {
	return getPeerAddress(l.owner.node.options.Cluster, l.replicaIndex)
}

// maintainConnection runs every keepAliveInterval.
func (l *gatewayLink) maintainConnection() {
	if l.address != l.getCurrentAddress() {
		l.conn.CloseWithReason(errors.New("the peer_address of the replica has changed"))
		return
	}
	l.keepAliveTimer = l.owner.loop.ScheduleAfter(keepAliveInterval, l.maintainConnection)
	sendKeepAlive(l.conn)
}

// closeIfRevoked closes a dialed link, which may be nil, if the replica's certificate is revoked.
func closeIfRevoked(conn *eventloop.Conn, nodeCredentials *credentials.Node) {
	if conn == nil || conn.GetPeerCertificate() == nil {
		return
	}
	if _, err := nodeCredentials.VerifyPeer(conn.GetPeerCertificate()); err != nil {
		conn.CloseWithReason(err)
	}
}

func (l *gatewayLink) HandleOpen(conn *eventloop.Conn) {
	conn.EnableBackgroundWrites()
	l.owner.node.uplink.AddReplicaLink(l.owner.loop.GetTime(), l.replicaIndex, conn)
}

func (l *gatewayLink) HandleData(conn *eventloop.Conn, data []byte) int {
	consumedCount, err := l.owner.node.uplink.HandleReplicaData(l.owner.loop.GetTime(), l.replicaIndex, data)
	if errors.Is(err, gateway.ErrHistoryChanged) {
		l.owner.failure = err
		l.owner.loop.Stop()
	} else if errors.Is(err, gateway.ErrSuccessorNotServing) {
		l.redialDelay = 0 // The gateway should restart before the operator sends new clients to it.
	}
	if err != nil {
		conn.CloseWithReason(err)
	} else if consumedCount > 0 {
		l.redialDelay, l.loggedReason = 0, ""
		if l.keepAliveTimer == nil {
			l.keepAliveTimer = l.owner.loop.ScheduleAfter(keepAliveInterval, l.maintainConnection)
		}
	}
	return consumedCount
}

func (l *gatewayLink) HandleClose(_ *eventloop.Conn, reason error) {
	l.owner.node.uplink.RemoveReplicaLink(l.replicaIndex)
	if l.keepAliveTimer != nil {
		l.keepAliveTimer.Cancel()
		l.keepAliveTimer = nil
	}
	if errors.Is(reason, eventloop.ErrLoopStopped) {
		return
	}
	if errors.Is(reason, eventloop.ErrClosed) {
		reason = errors.New("the replica is silent or does not read")
	}
	l.redialDelay = min(max(2*l.redialDelay, minGatewayRedialDelay), maxGatewayRedialDelay)
	// Log only at maxGatewayRedialDelay, so that a replica that starts just after the gateway causes no warning.
	if reason.Error() != l.loggedReason && l.redialDelay == maxGatewayRedialDelay {
		l.loggedReason = reason.Error()
		l.owner.node.options.Logger.Warn("gateway has no link to a replica and keeps retrying", "replica",
			l.replicaIndex, "reason", reason)
	}
	l.owner.loop.ScheduleAfter(l.redialDelay/2+rand.N(l.redialDelay/2), l.dial)
}
