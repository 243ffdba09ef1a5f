package gateway

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/reservation"
)

// countScansBehindACreation returns the scans that one connection of searcher gets in flight while the creation of
// their large section, which creator has admitted, is unanswered.
func countScansBehindACreation(creator, searcher *harness) uint64 {
	admin, client := creator.openSession(""), searcher.openSession("")
	admin.sendEvents(1, reservation.NewCreateSection(1, 0, admission.LargeSectionSeatCount+1))
	creator.poll()
	initialCount := searcher.gateway.GetRequestCount()
	client.sendEvents(wire.ClientMaxInFlight, reservation.NewLookupAvailability(1, 0))
	searcher.poll()
	return searcher.gateway.GetRequestCount() - initialCount
}

func TestScansBehindTheCreationOfALargeSectionAreWeighted(t *testing.T) {
	h := newHarness(t, Options{})
	requireEqual(t, "scan count in flight", countScansBehindACreation(h, h), 1)
	requireEqual(t, "later prediction", h.gateway.uplink.predictedHint.getBits(h.now+predictionTimeout), 0)
}

// The weight hint of the other gateways changes only when the creation executes.
func TestKnownBugScansBehindACreationAtAnotherGatewayAreUnweighted(t *testing.T) {
	var violation error
	if count := countScansBehindACreation(newHarness(t, Options{}), newHarness(t, Options{})); count > 1 {
		violation = fmt.Errorf("%d scans are in flight, expected 1", count)
	}
	knownbug.ExpectFailure(t, violation)
}
