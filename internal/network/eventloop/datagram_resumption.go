package eventloop

import (
	"time"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// ticketLifetime is the time for which an endpoint keeps the slot and the ticket of a closed connection.
const ticketLifetime = 10 * time.Minute

// resumption is what an endpoint needs to open the next connection of a slot without a handshake.
type resumption struct {
	ticket *datagram.Ticket
	// listener has accepted the slot's first connection. Once it is closed, nothing is resumed.
	listener      *Listener
	sourceControl []byte
	// closedSweepCount counts the keep-alive sweeps since the slot's connection has closed.
	closedSweepCount uint8
}

// GetTicket returns the DialOptions.Ticket that succeeds an open dialed connection, or nil.
func (c *Conn) GetTicket() *datagram.Ticket {
	if c.datagram == nil {
		return nil
	}
	return c.datagram.ticket
}

// resumeDialedConnection opens the connection of options.Ticket. The server learns of it from its first packet.
func (c *Conn) resumeDialedConnection(options DialOptions) error {
	c.remoteAddress = options.Ticket.PeerAddress
	stream, successor, err := datagram.RedeemTicket(options.Ticket, true)
	if err == nil {
		err = c.connectDatagrams(&datagramSession{stream: stream, ticket: successor}, options)
	}
	if err == nil {
		c.openTimer = c.loop.ScheduleAfter(0, c.markOpen)
	}
	return err
}

// resumeSession returns the new session that packet belongs to, or nil if packet redeems no ticket or the
// listener refuses the connection.
func (e *DatagramEndpoint) resumeSession(slot int, packet []byte, source *rawAddress) *datagramSession {
	if slot >= len(e.resumptions) || !e.resumptions[slot].acceptsPacket(packet, source) {
		return nil
	}
	state := e.resumptions[slot]
	if previous := e.sessions[slot]; previous != nil {
		// Its close packet is lost or late. The new connection takes over its slot and its share of the limit.
		e.sessions[slot] = nil
		previous.conn.abort(datagram.ErrReset)
	} else {
		isReserved := e.reserveConnection()
		if !isReserved {
			return nil
		}
		e.spareTicketCount++
	}
	conn := newConn(e.loop)
	conn.remoteAddress, conn.state = state.ticket.PeerAddress, stateHandshaking
	stream, successor, err := datagram.RedeemTicket(state.ticket, false)
	if err != nil {
		e.remainingCount.Add(1)
		e.releaseSlot(slot)
		return nil
	}
	state.ticket, state.closedSweepCount = successor, 0
	conn.datagram = &datagramSession{
		conn: conn, endpoint: e, stream: stream, peer: *source, hasPeer: true, sourceControl: state.sourceControl,
	}
	e.sessions[slot] = conn.datagram
	conn.attachHandler(state.listener.accept)
	return e.sessions[slot]
}

// acceptsPacket may be called on a nil resumption.
func (r *resumption) acceptsPacket(packet []byte, source *rawAddress) bool {
	return r != nil && !r.listener.isClosed.Load() && source.getHost() == r.ticket.PeerAddress.Addr() &&
		r.ticket.AuthenticatePacket(packet)
}

// expireTicket is the sweep's visit of a slot without a connection.
func (e *DatagramEndpoint) expireTicket(slot int) {
	state := e.resumptions[slot]
	if state == nil {
		return
	}
	state.closedSweepCount++
	if time.Duration(state.closedSweepCount)*keepAliveInterval >= ticketLifetime {
		e.spareTicketCount++
		e.releaseSlot(slot)
	}
}
