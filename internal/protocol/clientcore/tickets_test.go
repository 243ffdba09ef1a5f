package clientcore

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// startResumption returns a session whose candidate has redeemed a ticket and sent its hello.
func startResumption(t *testing.T) *harness {
	h, ticket := newHarness(t, Config{GatewayCount: 2, Transport: TransportAuto}, 1), new(datagram.Ticket)
	h.session.candidate.SetTicket(ticket)
	h.completeHandshake(0)
	h.session.ResetConnection(h.now)
	if actual := h.session.candidate.GetTicket(); actual != ticket {
		t.Fatalf("the reconnection has ticket %p, expected %p", actual, ticket)
	}
	h.session.candidate.SetTicket(new(datagram.Ticket))
	h.session.candidate.OnConnected(h.now)
	return h
}

func (h *harness) expectDatagramHandshake(gatewayIndex int) {
	h.t.Helper()
	c := h.session.candidate
	if c == nil || c.GetGatewayIndex() != gatewayIndex || !c.UsesDatagrams() || c.GetTicket() != nil {
		h.t.Fatalf("the candidate is %+v, expected a datagram handshake with gateway %d", c, gatewayIndex)
	}
}

func TestRefusedTicketCausesAnImmediateHandshake(t *testing.T) {
	h := startResumption(t)
	h.session.candidate.OnDisconnected(h.now, datagram.ErrReset)
	h.expectDatagramHandshake(0)
}

func TestUnansweredResumptionCausesNoFallbackToTCP(t *testing.T) {
	h := startResumption(t)
	for len(h.connections) == 2 {
		h.runNextTimer()
	}
	h.expectDatagramHandshake(1)
}

func TestTicketIsRedeemedOnceAndOnlyAtItsGateway(t *testing.T) {
	s := newHarness(t, Config{GatewayCount: 4, Transport: TransportUDP}, 1).session
	tickets := []*datagram.Ticket{{}, {}, {}}
	for index, ticket := range tickets {
		(&Connection{session: s, state: StateReady, gatewayIndex: int32(index), ticket: ticket}).markClosed()
	}
	for index, expected := range []*datagram.Ticket{nil, tickets[1], tickets[2], nil, nil, nil, nil} {
		s.dialGateway(0, int32(index%4))
		if actual := s.candidate.GetTicket(); actual != expected {
			t.Errorf("dial %d has ticket %p, expected %p", index, actual, expected)
		}
	}
}
