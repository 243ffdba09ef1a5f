package generator

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// link is one socket of a client. It is unused while conn is nil.
type link struct {
	client *client
	conn   *eventloop.Conn
	events *clientcore.Connection
}

// findLink returns the link of conn, or nil if that is closed. A nil conn finds an unused link.
func (c *client) findLink(conn *eventloop.Conn) *link {
	for index := range c.links {
		if c.links[index].conn == conn {
			return &c.links[index]
		}
	}
	return nil
}

// Dial implements clientcore.Driver.
func (c *client) Dial(events *clientcore.Connection) clientcore.Link {
	options := c.group.dialOptions
	options.Datagram, options.IsStandby = events.UsesDatagrams(), events.IsOptional()
	options.Ticket = events.GetTicket()
	unused := c.findLink(nil)
	*unused = link{client: c, conn: c.stream.loop.Dial(events.GetAddress(), options, c), events: events}
	return unused
}

// OnActivate implements clientcore.Driver.
func (c *client) OnActivate(active clientcore.Link) {
	c.conn, c.activeEvents = active.(*link).conn, active.(*link).events
	if c.misbehavior != nil {
		c.misbehavior.forgetConnection()
	}
}

// Send implements clientcore.Link.
func (l *link) Send(frame []byte) {
	c := l.client
	c.countCopy(frame)
	if c.misbehavior != nil && l.conn == c.conn && c.queueSlowWrite(frame) {
		return
	}
	l.conn.Write(frame)
}

// Close implements clientcore.Link.
func (l *link) Close() {
	l.conn.Reset()
	l.markUnused()
}

func (l *link) markUnused() {
	if l.conn == l.client.conn {
		l.client.conn = nil
	}
	l.conn, l.events = nil, nil
}

// HandleOpen implements eventloop.Handler.
func (c *client) HandleOpen(conn *eventloop.Conn) {
	c.stream.now = eventloop.ReadClock()
	events := c.findLink(conn).events
	events.SetTicket(conn.GetTicket())
	events.OnConnected(c.stream.now)
	c.armTimer()
}

// HandleData implements eventloop.Handler.
func (c *client) HandleData(conn *eventloop.Conn, data []byte) int {
	c.stream.now = eventloop.ReadClock()
	consumedCount := c.findLink(conn).events.Receive(c.stream.now, data)
	if c.misbehavior != nil && conn == c.conn {
		c.limitReading(len(data), consumedCount)
	}
	c.continueSending()
	return consumedCount
}

// IsAwaitingInput implements eventloop.InputAwaiter.
func (c *client) IsAwaitingInput(conn *eventloop.Conn) bool {
	return c.findLink(conn).events.IsWaiting()
}

// HandleDrain implements eventloop.DrainHandler.
func (c *client) HandleDrain(*eventloop.Conn) {
	c.stream.now = eventloop.ReadClock()
	c.continueSending()
}

// HandleClose implements eventloop.Handler.
func (c *client) HandleClose(conn *eventloop.Conn, reason error) {
	s, closed := c.stream, c.findLink(conn)
	if closed == nil || errors.Is(reason, eventloop.ErrLoopStopped) {
		return
	}
	s.now = eventloop.ReadClock()
	events := closed.events
	if events.IsFallback(reason) && (conn == c.conn || c.conn == nil) {
		s.recordIncident(c, history.IncidentFallback, s.now)
	} else if conn == c.conn {
		s.recordIncident(c, history.IncidentForcedDisconnect, s.now)
	}
	closed.markUnused()
	events.OnDisconnected(s.now, reason)
	c.continueSending()
}
