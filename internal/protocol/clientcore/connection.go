package clientcore

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	maxConnectTimeoutExponent = 2
	maxOutageExponent         = 3
)

// Connection is one connection of a Session, to which a driver reports the events of its Link. It is the
// session's candidate until its welcome, and then the active or the standby connection. It ignores events
// once it is closed.
type Connection struct {
	session *Session
	link    Link
	// silenceTime is when the last frame arrived or the wait for one began.
	silenceTime time.Duration
	// deadline ends the wait for the dial, the welcome or a pong. It is NoDeadline without such a wait.
	deadline time.Duration
	// pingTime is when the unanswered ping was sent, or 0.
	pingTime time.Duration
	// outageDeadline is 0 unless the last pong reported no primary. After outageDeadline, such a pong is a failure.
	outageDeadline time.Duration
	gatewayIndex   int32
	state          State
	health         health
	usesDatagrams  bool
	// isResumed says that the dial has redeemed a ticket.
	isResumed bool
	// frameCount counts the received frames up to shortFlowFrameCount.
	frameCount uint8
	// followsSilentShortFlow is Session.hasSilentShortFlow at the dial.
	followsSilentShortFlow bool
	// hasServed is set by results, or by a welcome that no request has waited for.
	hasServed bool
	// supportsStandby says that the gateway tells standby connections from working ones.
	supportsStandby bool

	// gateway is the identity that the gateway reports, also behind a load balancer. Older gateways leave it zero.
	gateway wire.ClientGateway
	// handshakeSpread is the time over which the clients of this gateway spread their optional handshakes.
	handshakeSpread time.Duration
	// ticket is the one to redeem until SetTicket, and then its successor. It may be nil.
	ticket *datagram.Ticket
	// lineage is nil unless the gateway has described another cluster.
	lineage *wire.ClientLineage
}

// health says whether an open connection is expected to serve requests.
type health uint8

const (
	healthGood health = iota
	healthSilent
	healthNoPrimary
)

var healthErrors = [...]error{healthSilent: ErrGatewaySilent, healthNoPrimary: ErrNoPrimary}

// GetGatewayIndex returns the gateway that the driver must dial.
func (c *Connection) GetGatewayIndex() int { return int(c.gatewayIndex) }

// GetAddress returns the address of that gateway.
func (c *Connection) GetAddress() string { return c.session.group.GetAddress(int(c.gatewayIndex)) }

// UsesDatagrams reports whether the driver must switch the connection to UDP.
func (c *Connection) UsesDatagrams() bool { return c.usesDatagrams }

// IsWaiting reports whether the session expects a frame on this connection.
func (c *Connection) IsWaiting() bool {
	return c.state == StateHandshaking || c.pingTime != 0 || c == c.session.active && c.session.isWaiting()
}

// OnConnected reports that the dial has succeeded.
func (c *Connection) OnConnected(now time.Duration) {
	if c.state != StateConnecting {
		return
	}
	s := c.session
	c.state, c.silenceTime, c.deadline = StateHandshaking, now, now+s.getConnectTimeout()
	hello := wire.ClientHello{
		ClusterID: s.group.config.ClusterID, Session: s.id, Secret: s.secret, Token: s.group.config.Token,
		AcceptsGateways: s.isStandbyEnabled, AcceptsTopology: s.isStandbyEnabled, IsStandby: s.hasService(),
		Application: s.group.config.Application, AcceptsHistory: true, AcceptsRefusals: true,
		AcceptsLineage: true,
	}
	if s.group.directory.hasSeenWelcome {
		hello.ClusterID = s.group.directory.clusterID
	}
	c.sendFrame(wire.AppendClientHello(s.getFrameBuffer(), hello))
}

// OnDisconnected reports that the connection or the dial has failed. The driver has closed the Link.
func (c *Connection) OnDisconnected(now time.Duration, reason error) {
	if c.state != StateDisconnected {
		c.markClosed()
		c.session.handleLostConnection(now, c, reason)
	}
}

// Receive processes the whole frames at the start of data and returns their size in bytes.
// The driver passes the remainder again when more has arrived. If the connection ends during the
// call, the result is len(data).
func (c *Connection) Receive(now time.Duration, data []byte) int {
	consumedCount := 0
	for c.state == StateHandshaking || c.state == StateReady {
		frame, err := wire.SplitClientFrame(data[consumedCount:])
		if err == nil {
			if frame == nil {
				return consumedCount
			}
			consumedCount += len(frame)
			err = c.handleFrame(now, frame)
		}
		if err != nil {
			c.closeWithError(now, err)
		}
	}
	return len(data)
}

// handleFrame returns an error if the connection must close.
func (c *Connection) handleFrame(now time.Duration, frame wire.ClientFrame) error {
	s := c.session
	c.silenceTime, s.group.now = now, now
	c.countFrame()
	if c == s.active {
		c.endPing() // Any frame shows that the gateway is alive.
	}
	switch frameType := frame.GetType(); {
	case frameType == wire.ClientFrameReply && c.state == StateReady:
		return c.handleReply(now, frame)
	case frameType == wire.ClientFrameRefusal && c.state == StateReady:
		return c.handleRefusal(now, frame)
	case frameType == wire.ClientFrameWelcome:
		return c.handleWelcome(now, frame)
	case frameType == wire.ClientFrameHistory:
		id, err := wire.ParseClientHistory(frame)
		if err != nil {
			return err
		}
		return c.handleHistory(id)
	case frameType == wire.ClientFrameLineage && c.state == StateHandshaking:
		lineage, err := wire.ParseClientLineage(frame)
		if err == nil {
			c.lineage = &lineage
		}
		return err
	case frameType == wire.ClientFramePong:
		return c.handlePong(now, frame)
	case frameType == wire.ClientFrameGateways || frameType == wire.ClientFrameTopology:
		return c.handleTopology(frame)
	case frameType == wire.ClientFrameError:
		clientError, err := wire.ParseClientError(frame)
		if err != nil {
			return err
		}
		return clientError
	case frameType == wire.ClientFrameClose && s.isClosing && s.window.pendingCount == 0:
		s.finish(nil)
		return nil
	default:
		return fmt.Errorf("%w: unexpected %s from the gateway", wire.ErrClientFrame, frameType)
	}
}

func (c *Connection) handleReply(now time.Duration, frame wire.ClientFrame) error {
	reply, err := wire.ParseClientReply(frame)
	if err != nil {
		return err
	}
	hasResults := multibatch.Status(reply.Status).HasResults()
	if hasResults {
		c.hasServed, c.health, c.outageDeadline = true, healthGood, 0
	}
	// A standby may answer requests that it received while active. Only replies with results are handled.
	if hasResults || c == c.session.active {
		c.session.handleReply(now, reply)
	}
	return nil
}

func (c *Connection) handleWelcome(now time.Duration, frame wire.ClientFrame) error {
	s := c.session
	welcome, err := wire.ParseClientWelcome(frame)
	if err == nil && s.id != 0 && welcome.Session != s.id {
		err = fmt.Errorf("%w: welcome names session %d, expected %d", wire.ErrClientFrame, welcome.Session, s.id)
	}
	if err != nil || c.state == StateReady {
		return err
	}
	if err := c.handleHistory(welcome.HistoryID); err != nil || s.isFinished {
		return err
	}
	c.state, c.outageDeadline, c.hasServed = StateReady, 0, s.hasService() || s.window.pendingCount == 0
	c.endPing()
	s.id = welcome.Session
	s.group.directory.recordWelcome(c.gatewayIndex, welcome.ClusterID, s.group.histories.current)
	s.dialer.restoreCheck = nil
	s.refreshTime, s.keepAliveInterval = now, welcome.KeepAliveInterval
	s.promoteCandidate(now)
	return nil
}

func (c *Connection) handlePong(now time.Duration, frame wire.ClientFrame) error {
	pong, err := wire.ParseClientPong(frame)
	if err != nil {
		return err
	}
	s := c.session
	c.observeOutage(now, pong.PrimaryOutage)
	isOutageTooLong := c.outageDeadline != 0 && now >= c.outageDeadline
	switch {
	case c == s.candidate && isOutageTooLong && s.group.directory.countChoices() > 1:
		return ErrNoPrimary
	case c == s.candidate:
		// The gateway holds the hello until it has a primary and room in its queue.
		c.pingTime, c.deadline = 0, now+s.getConnectTimeout()
	case c == s.active && isOutageTooLong && (s.isWaiting() || s.canLeaveWhileIdle()):
		// An idle session moves too, because this gateway cannot refresh it.
		s.handleUnhealthyActive(now, healthNoPrimary)
	case c == s.standby && pong.HasLatency && c.pingTime != 0:
		roundTrip := now - c.pingTime
		c.endPing()
		// s.refreshTime is within this gateway's PrimaryOutage, so the cluster has a primary that it cannot reach.
		if isOutageTooLong && now-s.refreshTime < pong.PrimaryOutage/2 {
			c.health = healthNoPrimary
		}
		s.compareGateways(now, roundTrip, pong)
	}
	return nil
}

func (c *Connection) observeOutage(now, outage time.Duration) {
	s := c.session
	switch {
	case outage == 0:
		c.health, c.outageDeadline = healthGood, 0
	case c.outageDeadline != 0:
	case c == s.candidate && s.dialer.failureCount > 0:
		// With failureCount > 0 the outage is probably cluster-wide, so the timeout starts now and backs off.
		exponent := min(s.dialer.failureCount, maxOutageExponent)
		c.outageDeadline = now + s.group.addJitter(s.group.config.PrimaryOutageTimeout<<exponent)
	default:
		c.outageDeadline = max(now+s.group.addJitter(s.group.config.PrimaryOutageTimeout)-outage, 1)
	}
}

// handleTopology handles the frame that precedes a welcome or follows a change of the cluster file.
func (c *Connection) handleTopology(frame wire.ClientFrame) error {
	topology, err := wire.ParseClientTopology(frame)
	if err != nil {
		return err
	}
	group := c.session.group
	c.supportsStandby, c.gateway = c.session.isStandbyEnabled, topology.Sender
	c.handshakeSpread = group.getHandshakeSpread(topology.ConnectionCount)
	group.learnGateways(&topology, c.gatewayIndex)
	return nil
}

// sendPing does nothing while a ping is unanswered, because a connection loses no frame.
func (c *Connection) sendPing(now time.Duration, ping wire.ClientPing) {
	if c.pingTime != 0 {
		return
	}
	group := c.session.group
	c.pingTime = max(now, 1)
	if c.state == StateReady {
		c.deadline = now + group.addJitter(group.config.PongTimeout)
	}
	group.statistics.PingCount++
	c.sendFrame(wire.AppendClientPing(c.session.getFrameBuffer(), ping))
}

func (c *Connection) endPing() {
	c.pingTime, c.deadline = 0, NoDeadline
	if c.health == healthSilent {
		c.health = healthGood
	}
}

// getPingDeadline returns when the connection will have been silent for delay, or NoDeadline while a ping is
// unanswered.
func (c *Connection) getPingDeadline(delay time.Duration) time.Duration {
	if c.pingTime != 0 {
		return NoDeadline
	}
	return c.silenceTime + delay
}

// isResponsive is false for a nil connection, and for one whose pong is overdue.
func (c *Connection) isResponsive(now time.Duration) bool {
	return c != nil && c.health != healthSilent && now < c.deadline
}

func (c *Connection) sharesGateway(other *Connection) bool {
	if c.gateway.Address == "" || other.gateway.Address == "" {
		return c.gatewayIndex == other.gatewayIndex
	}
	return c.gateway.Address == other.gateway.Address
}

// sendFrame sends a frame that was appended to Session.getFrameBuffer.
func (c *Connection) sendFrame(frame []byte) {
	c.session.group.frame = frame
	c.link.Send(frame)
}

// closeLink may be called on a nil or a closed connection.
func (c *Connection) closeLink() {
	if c != nil && c.state != StateDisconnected {
		c.markClosed()
		c.link.Close()
	}
}

func (c *Connection) closeWithError(now time.Duration, reason error) {
	c.closeLink()
	c.session.handleLostConnection(now, c, reason)
}
