package clientcore

import (
	"testing"
	"time"
)

// newDeadlineFleet returns a fleet whose requests have a timeout between once and twice their latency.
func newDeadlineFleet(t *testing.T, options fleetOptions) *fleet {
	options.clientCount = 100
	f := newFleet(t, options)
	for _, gateway := range f.gateways {
		gateway.outputDelay = 240 * time.Millisecond
	}
	f.runFor(20 * time.Second)
	f.requestTimeout = 400 * time.Millisecond
	return f
}

func (f *fleet) countMoves() (moveCount uint64) {
	for _, client := range f.clients {
		moveCount += client.session.group.statistics.MoveCount
	}
	return moveCount
}

func TestClientWithAShortTimeoutLeavesAFailedGateway(t *testing.T) {
	for name, startFault := range map[string]func(*fleetGateway){
		"pause":      pauseGateway,
		"no primary": isolateGateway,
		"delay":      func(g *fleetGateway) { g.outputDelay = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newDeadlineFleet(t, fleetOptions{gatewayCount: 3})
			startFault(f.gateways[0])
			f.runFor(6 * time.Second)
			expectAtMost(t, "p99", f.getLatency(0.99, f.now-3*time.Second, 2*time.Second), f.requestTimeout)
		})
	}
}

func TestClientsWithAShortTimeoutStayInACommonOverload(t *testing.T) {
	t.Parallel()
	f := newDeadlineFleet(t, fleetOptions{gatewayCount: 3})
	previousMoveCount := f.countMoves()
	for _, delay := range []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second} {
		f.extraCommitDelay = delay
		extraFraction, handshakeCount := f.measureExtraTraffic(20 * time.Second)
		expectAtMost(t, "extra frames per request", extraFraction, 0.05)
		expectAtMost(t, "handshake count", handshakeCount, 0)
	}
	expectAtMost(t, "move count", f.countMoves()-previousMoveCount, 0)
}

func TestSequentialRequestsWithAShortTimeoutDetectASilentGateway(t *testing.T) {
	h := newReadyHarness(t, Config{GatewayCount: 2})
	for h.now < 5*time.Second && len(h.connections) == 1 {
		if h.session.GetPendingCount() == 0 {
			h.submit(1, h.now+100*time.Millisecond)
		}
		h.runNextTimer()
	}
	if len(h.connections) == 1 {
		t.Fatalf("the session has dialed no other gateway in %s without a frame", h.now)
	}
}
