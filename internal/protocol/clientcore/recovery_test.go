package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestMalformedErrorOfOneGatewayMovesTheSession(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(1, 0)
	h.expectRequests(1)
	h.receive(newErrorFrame(wire.ClientErrorMalformed))
	h.expectGateway(1)
	h.expectRequests(1)
}

func TestRepeatedMalformedErrorsEndTheSession(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(1, 0)
	for range refusedRoundCount - 1 {
		h.receive(newErrorFrame(wire.ClientErrorMalformed))
		h.runNextTimer()
		h.completeHandshake(0)
	}
	h.receive(newErrorFrame(wire.ClientErrorMalformed))
	h.expectOutcomes(OutcomeUnknown)
}

func TestIdleSessionLeavesAGatewayThatCannotRefreshIt(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.now = time.Minute
	h.receive(wire.AppendClientPong(nil, wire.ClientPong{PrimaryOutage: time.Minute}))
	h.expectGateway(1)
}

func TestFailedDialsDoNotDelayTheReturnToARecoveredGateway(t *testing.T) {
	gateways := newGatewaysFrame("a:1", "b:1", "c:1")
	h := newStandbyHarness(t, "a:1", "b:1", "c:1")
	h.welcomeCandidate(gateways)
	h.session.dialer.knownGatewayCount = 3
	h.session.active.OnDisconnected(h.now, io.EOF)
	for lastDialTime := h.now; h.now < time.Hour; {
		h.runNextTimer()
		if h.now-lastDialTime > time.Minute {
			t.Fatalf("at %s the last dial of the preferred gateway was at %s", h.now, lastDialTime)
		}
		switch candidate := h.session.candidate; {
		case candidate == nil:
			h.receive(newLatencyPong(0))
			h.receiveOnStandby(newLatencyPong(0))
		case candidate.gatewayIndex == 0:
			lastDialTime = h.now
			candidate.OnDisconnected(h.now, io.EOF)
		default:
			h.welcomeCandidate(gateways)
		}
	}
}

func TestOnlyOtherGatewayIsDialedEveryMinute(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.session.active.OnDisconnected(h.now, io.EOF)
	for lastDialTime := h.now; h.now < time.Hour; {
		h.runNextTimer()
		h.receive(newLatencyPong(0))
		if candidate := h.session.candidate; candidate != nil {
			if h.now-lastDialTime > time.Minute {
				t.Fatalf("two dials are %s apart", h.now-lastDialTime)
			}
			lastDialTime = h.now
			candidate.OnDisconnected(h.now, io.EOF)
		}
	}
}

func TestIdleSessionWithoutAStandbyLeavesAnIsolatedGateway(t *testing.T) {
	h := newHarness(t, Config{GatewayCount: 2}, 1)
	h.completeHandshake(15 * time.Minute)
	for h.now < time.Hour && len(h.connections) == 1 {
		h.runNextTimer()
		h.receive(wire.AppendClientPong(nil, wire.ClientPong{PrimaryOutage: h.now}))
	}
	if len(h.connections) == 1 {
		t.Fatalf("the session has dialed no other gateway in %s without a refresh", h.now)
	}
}
