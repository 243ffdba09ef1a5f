package simulator

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// The inventory bounds the scans of the requests that a gateway with the current weight hint has in flight.
func TestGatewayWeighsTheFirstScansOfANewSection(t *testing.T) {
	p := newScriptedParameters(3, 1)
	p.gatewayCount, p.client.GatewayCount, p.network.meanDelay = 1, 1, 0
	p.workload.(*ticketingWorkload).limits = inventory.Limits{MaxSeatCount: 4 * admission.LargeSectionSeatCount}
	runScript(t, p, func(s *simulation) {
		const show = 1000
		client, core := s.clients[0], s.gateways[0].core
		client.submit(eventview.ViewEventBytes([]reservation.Event{
			reservation.NewCreateShow(show, 0),
			reservation.NewCreateSection(show, 0, admission.LargeSectionSeatCount+1),
		}), 0)
		for client.session.GetPendingCount() > 0 {
			s.runFor(10 * time.Microsecond)
		}
		initialCount := core.GetRequestCount()
		for range wire.ClientMaxInFlight {
			client.submit(eventview.ViewEventBytes([]reservation.Event{reservation.NewLookupAvailability(show, 0)}), 0)
		}
		s.runFor(0)
		if count := core.GetRequestCount() - initialCount; count != 1 {
			failf("%d scans are in flight, expected 1", count)
		}
	})
}
