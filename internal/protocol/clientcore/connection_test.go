package clientcore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// answerPings runs the timers for duration. Every dial succeeds, and every ping is answered.
func (h *harness) answerPings(duration time.Duration, getOutage func() time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.runNextTimer()
		for _, c := range []*Connection{h.session.active, h.session.candidate} {
			if c == nil {
				continue
			}
			c.OnConnected(h.now)
			if c.pingTime != 0 {
				c.Receive(h.now, wire.AppendClientPong(nil, wire.ClientPong{PrimaryOutage: getOutage()}))
			}
		}
	}
}

func (h *harness) waitForDial() {
	for !h.session.IsDialing() {
		h.runNextTimer()
	}
}

func TestClientStaysWithBusyGatewayAndLeavesSilentOne(t *testing.T) {
	h := newReadyHarness(t, Config{GatewayCount: 2})
	h.submit(1, 0)
	h.answerPings(time.Minute, func() time.Duration { return 0 })
	if len(h.connections) != 1 {
		t.Fatalf("session left a gateway that answers pings: %v", h.session.GetActiveFailure())
	}
	h.waitForDial()
	reason := h.session.GetActiveFailure()
	if !errors.Is(reason, ErrGatewaySilent) || !slices.Equal(h.connections, []int{0, 1}) {
		t.Errorf("reason is %v and connections are %v", reason, h.connections)
	}
	h.sent = nil
	h.welcomeCandidate(nil)
	h.expectGateway(1)
	h.expectRequests(1)
}

func TestSilentGatewayThatRecoversBeforeItsReplacementGetsNoCopy(t *testing.T) {
	h := newReadyHarness(t, Config{GatewayCount: 2})
	h.submit(2, 0)
	h.waitForDial()
	h.reply(1, multibatch.StatusApplied)
	h.welcomeCandidate(nil)
	h.expectGateway(0)
	h.expectRequests(1, 2)
}

func TestClusterWideOutageCausesFewReconnections(t *testing.T) {
	h := newReadyHarness(t, Config{GatewayCount: 3})
	h.submit(1, 0)
	getOutage := func() time.Duration { return h.now }
	h.answerPings(time.Second, getOutage)
	if len(h.connections) != 1 {
		t.Fatalf("session left during a view change: %v", h.session.GetActiveFailure())
	}
	h.answerPings(time.Minute, getOutage)
	if reason := h.session.GetActiveFailure(); !errors.Is(reason, ErrNoPrimary) {
		t.Fatalf("reason is %v", reason)
	}
	if count := len(h.connections); count < 3 || count > 9 {
		t.Errorf("an outage of one minute caused %d connections, expected 3 to 9", count)
	}
}

func TestClientsOfAFailedGatewaySpreadOut(t *testing.T) {
	gateways, times := map[int]bool{}, map[time.Duration]bool{}
	for seed := range uint64(50) {
		h := newHarness(t, Config{GatewayCount: 4}, seed)
		h.getConnection().OnDisconnected(0, errors.New("reset"))
		h.runNextTimer()
		gateways[h.connections[1]], times[h.now] = true, true
	}
	if len(gateways) != 3 || gateways[0] || len(times) < 45 {
		t.Errorf("clients moved to gateways %v at %d distinct times", gateways, len(times))
	}
}

func TestIdleSessionOnlyRefreshes(t *testing.T) {
	h := newHarness(t, Config{}, 1)
	h.completeHandshake(15 * time.Minute)
	h.sent = nil
	h.answerPings(time.Hour, func() time.Duration { return 0 })
	for _, frame := range h.sent {
		if ping, err := wire.ParseClientPing(frame); err != nil || !ping.RefreshSession {
			t.Fatalf("idle session sent %v", frame)
		}
	}
	if count := len(h.sent); count < 4 || count > 6 {
		t.Errorf("idle session sent %d frames in an hour", count)
	}
}

func TestWaitingSessionSendsNoRefresh(t *testing.T) {
	h := newHarness(t, Config{}, 1)
	h.completeHandshake(100 * time.Millisecond)
	h.submit(1, 0)
	h.runNextTimer()
	if ping, err := wire.ParseClientPing(h.sent[len(h.sent)-1]); err != nil || ping.RefreshSession {
		t.Fatalf("the last frame is %+v with error %v, expected a ping without a refresh", ping, err)
	}
}

func newErrorFrame(code wire.ClientErrorCode) []byte {
	return wire.AppendClientError(nil, wire.ClientError{Code: code})
}

func TestGatewayErrors(t *testing.T) {
	for code, expected := range map[wire.ClientErrorCode]State{
		wire.ClientErrorMalformed: StateDisconnected, wire.ClientErrorSessionExpired: StateFinished,
		wire.ClientErrorShuttingDown: StateDisconnected, 255: StateDisconnected,
	} {
		h := newReadyHarness(t, Config{})
		h.receive(newErrorFrame(code))
		if state := h.session.GetState(); state != expected || h.reason == nil {
			t.Errorf("code %v gives state %d and reason %v, expected state %d", code, state, h.reason, expected)
		}
	}
}

func TestOnlyRefusalsOfMostGatewaysEndASession(t *testing.T) {
	const maxAttemptCount = 100
	for _, test := range []struct {
		isRegistered                                      bool
		gatewayCount, refusingCount, expectedAttemptCount int
	}{
		{false, 1, 1, 1}, {false, 3, 1, 3}, {false, 40, 40, 8},
		{true, 1, 1, 2}, {true, 3, 2, 6}, {true, 40, 40, 16}, {true, 2, 1, maxAttemptCount},
	} {
		h := newHarness(t, Config{GatewayCount: test.gatewayCount}, 1)
		if test.isRegistered {
			h.completeHandshake(0)
		}
		for len(h.connections) < maxAttemptCount && h.session.GetState() != StateFinished {
			switch c := h.getConnection(); {
			case c == nil:
				h.runNextTimer()
			case c.GetGatewayIndex() < test.refusingCount:
				c.OnConnected(h.now)
				h.receive(newErrorFrame(wire.ClientErrorUnauthenticated))
			default:
				c.OnDisconnected(h.now, errors.New("connection refused"))
			}
		}
		if len(h.connections) != test.expectedAttemptCount {
			t.Errorf("%+v: the session made %d attempts, and the last reason is %v", test, len(h.connections), h.reason)
		}
	}
}

func TestCloseWaitsForRequestsAndSurvivesALostAnswer(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(1, 0)
	h.session.Close(0)
	if len(h.sent) != 1 {
		t.Fatal("close frame was sent before the reply")
	}
	h.reply(1, multibatch.StatusApplied)
	if h.sent[1].GetType() != wire.ClientFrameClose {
		t.Fatalf("frame after the reply is %v", h.sent[1].GetType())
	}
	h.session.ResetConnection(0)
	h.getConnection().OnConnected(0)
	h.receive(wire.AppendClientError(nil, wire.ClientError{Code: wire.ClientErrorSessionExpired}))
	if h.session.GetState() != StateFinished || h.reason != nil {
		t.Errorf("state is %d with reason %v", h.session.GetState(), h.reason)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(wire.AppendClientReply(nil, newReply(1, multibatch.StatusApplied)))
	f.Add(wire.AppendClientClose(wire.AppendClientReply(nil, newReply(2, multibatch.StatusGap))))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := newReadyHarness(t, Config{GatewayCount: 2})
		h.submit(3, time.Second)
		h.receive(data)
		for len(h.completions) < 3 {
			h.runNextTimer()
		}
		h.session.Abort()
		if len(h.completions) != 3 {
			t.Fatalf("3 requests have %d completions", len(h.completions))
		}
	})
}

func TestBackgroundClientStopsOnlyWhenEveryGatewayRefusesIt(t *testing.T) {
	const outageAttemptCount = 20
	h := newHarness(t, Config{GatewayCount: 2, NeedsUnanimousRefusal: true}, 1)
	for len(h.connections) < 2*outageAttemptCount && h.session.GetState() != StateFinished {
		switch c := h.getConnection(); {
		case c == nil:
			h.runNextTimer()
		case c.GetGatewayIndex() == 0 || len(h.connections) > outageAttemptCount:
			c.OnConnected(h.now)
			h.receive(newErrorFrame(wire.ClientErrorUnauthenticated))
		default:
			c.OnDisconnected(h.now, errors.New("connection refused"))
		}
	}
	if len(h.connections) != outageAttemptCount+2 {
		t.Errorf("the session made %d attempts, expected %d", len(h.connections), outageAttemptCount+2)
	}
}
