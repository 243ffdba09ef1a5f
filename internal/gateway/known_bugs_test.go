package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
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

// 200 other connections have one request in flight each, so no window can shorten the delay of the loop.
func TestKnownBugLoopDelayThrottlesAServiceThatSharesItsCredentialWithAFlood(t *testing.T) {
	getFraction := func(newCaller func(*callModel) modelCaller) float64 {
		m := newCallModel(t, time.Second, newCaller)
		m.callers, m.baseLatency = m.callers[:1], 2*wire.CongestedQueueDelay
		m.gateways[0].gateway.SetDelaySource(func() metrics.LoopDelays {
			return metrics.LoopDelays{Input: m.baseLatency}
		})
		m.addClients(0, "", 200, 1, 0)
		m.confirmRate = 0
		calls := m.offerLoad(2, 3*time.Second)
		m.offerLoad(2, (modelRetryCount+1)*m.timeout)
		return getAcknowledgedFraction(calls, reservation.OperationHold)
	}
	requireEqual(t, "the acknowledged holds of a client of 0.6", getFraction(newReleasedCaller), 1)
	var violation error
	if fraction := getFraction(newCoreCaller); fraction < 1 {
		violation = fmt.Errorf("the fraction of acknowledged holds is %.2f, expected 1", fraction)
	}
	knownbug.ExpectFailure(t, violation)
}
