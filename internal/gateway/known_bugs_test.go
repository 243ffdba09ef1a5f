package gateway

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/reservation"
)

// The weight hint changes only when the creation executes. With it, a connection has one first scan in flight.
func TestKnownBugScansBehindTheCreationOfALargeSectionAreUnweighted(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(2)
	clients[0].sendEvents(1, reservation.NewCreateSection(1, 0, admission.LargeSectionSeatCount+1))
	h.poll()
	initialCount := h.gateway.GetRequestCount()
	clients[1].sendEvents(wire.ClientMaxInFlight, reservation.NewLookupAvailability(1, 0))
	h.poll()
	var violation error
	if count := h.gateway.GetRequestCount() - initialCount; count > 1 {
		violation = fmt.Errorf("%d scans are in flight, expected 1", count)
	}
	knownbug.ExpectFailure(t, violation)
}
