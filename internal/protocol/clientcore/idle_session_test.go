package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestChecksProbeWhileThePreferredGatewayIsDown(t *testing.T) {
	gateways := newGatewaysFrame("a:1", "b:1", "c:1")
	h := newStandbyHarness(t, "a:1", "b:1", "c:1")
	h.welcomeCandidate(gateways)
	h.session.dialer.knownGatewayCount = 3
	h.session.active.OnDisconnected(h.now, io.EOF)
	for lastProbeTime := h.now; h.now < time.Hour; {
		h.runNextTimer()
		if h.now-lastProbeTime > time.Minute {
			t.Fatalf("at %s the last probe was at %s", h.now, lastProbeTime)
		}
		if standby := h.session.standby; standby != nil && standby.pingTime != 0 {
			lastProbeTime = h.now
			h.receive(newLatencyPong(0))
			h.receiveOnStandby(newLatencyPong(0))
		}
		if candidate := h.session.candidate; candidate != nil && candidate.gatewayIndex == 0 {
			candidate.OnDisconnected(h.now, io.EOF)
		} else if candidate != nil {
			h.welcomeCandidate(gateways)
		}
	}
}

// newIdleOutageHarness returns an idle session without a standby, whose gateway has reported a long PrimaryOutage.
func newIdleOutageHarness(t *testing.T) *harness {
	h := newStandbyHarness(t, "a:1", "b:1", "c:1")
	h.session.candidate.OnDisconnected(h.now, io.EOF)
	h.now = time.Minute
	h.receive(wire.AppendClientPong(nil, wire.ClientPong{PrimaryOutage: time.Minute}))
	return h
}

func TestOutageDoesNotEndAnIdleSessionThatOtherGatewaysRefuse(t *testing.T) {
	h := newIdleOutageHarness(t)
	for h.now < 5*time.Minute {
		h.runNextTimer()
		if candidate := h.session.candidate; candidate != nil && candidate.gatewayIndex != 0 {
			candidate.OnConnected(h.now)
			candidate.Receive(h.now, newErrorFrame(wire.ClientErrorUnauthenticated))
		}
		if h.session.isFinished {
			t.Fatalf("the session has ended at %s, although gateway 0 accepts its credential", h.now)
		}
	}
}

func TestIdleSessionMovesToTheGatewayThatItDialsInAnOutage(t *testing.T) {
	h := newIdleOutageHarness(t)
	for h.session.candidate == nil {
		h.runNextTimer()
	}
	candidate := h.session.candidate
	h.welcomeCandidate(newGatewaysFrame("a:1", "b:1", "c:1"))
	candidate.Receive(h.now, newLatencyPong(0))
	h.expectGateway(candidate.GetGatewayIndex())
}
