package clientcore

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// maxTicketCount covers the loss of both the active and the standby connection.
const maxTicketCount = 2

// gatewayTicket resumes a closed datagram connection without a handshake (journal/420-resumption.md).
type gatewayTicket struct {
	ticket       *datagram.Ticket
	gatewayIndex int32
}

// GetTicket returns the ticket that Driver.Dial redeems instead of a handshake, or nil.
func (c *Connection) GetTicket() *datagram.Ticket { return c.ticket }

// SetTicket precedes OnConnected, and takes the ticket that succeeds the connection, or nil.
func (c *Connection) SetTicket(successor *datagram.Ticket) { c.ticket = successor }

// markClosed keeps the ticket only after a welcome, which shows that the gateway has it too.
func (c *Connection) markClosed() {
	s := c.session
	if c.state == StateReady && c.ticket != nil {
		s.tickets = s.tickets[:min(len(s.tickets), maxTicketCount-1)]
		s.tickets = slices.Insert(s.tickets, 0, gatewayTicket{c.ticket, c.gatewayIndex})
	}
	c.state, c.ticket = StateDisconnected, nil
}

// takeTicket removes and returns the newest ticket for gatewayIndex, or returns nil.
func (s *Session) takeTicket(gatewayIndex int32) *datagram.Ticket {
	index := slices.IndexFunc(s.tickets, func(entry gatewayTicket) bool { return entry.gatewayIndex == gatewayIndex })
	if index < 0 {
		return nil
	}
	ticket := s.tickets[index].ticket
	s.tickets = slices.Delete(s.tickets, index, index+1)
	return ticket
}
