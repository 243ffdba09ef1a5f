package clientcore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func newGatewaysFrame(addresses ...string) []byte {
	var gateways []wire.ClientGateway
	for _, address := range addresses {
		gateways = append(gateways, wire.ClientGateway{Address: address})
	}
	return wire.AppendClientGateways(nil, gateways)
}

// welcomeCandidate completes the dial. gatewaysFrame, which may be empty, precedes the welcome.
func (h *harness) welcomeCandidate(gatewaysFrame []byte) {
	c := h.session.candidate
	c.OnConnected(h.now)
	c.Receive(h.now, append(gatewaysFrame, newWelcome()...))
}

// newStandbyHarness returns a session whose gateway, "a:1", has sent listed. Without any it is a released one.
func newStandbyHarness(t *testing.T, listed ...string) *harness {
	h := newHarness(t, Config{Addresses: []string{"a:1"}, LearnsGateways: true}, 1)
	h.session.EnableStandby()
	if len(listed) > 0 {
		h.welcomeCandidate(newGatewaysFrame(listed...))
	} else {
		h.welcomeCandidate(nil)
	}
	h.session.OpenStandby(h.now)
	return h
}

func newReadyStandbyHarness(t *testing.T) *harness {
	h := newStandbyHarness(t, "a:1", "b:1")
	h.welcomeCandidate(newGatewaysFrame("a:1", "b:1"))
	h.session.dialer.knownGatewayCount = 2 // The session keeps its preferred gateway.
	h.sent, h.standbySent = nil, nil
	return h
}

func newLatencyPong(latency time.Duration) []byte {
	return wire.AppendClientPong(nil, wire.ClientPong{RecentLatency: latency, HasLatency: true})
}

func (h *harness) receiveOnStandby(data []byte) int {
	return h.session.standby.Receive(h.now, data)
}

func (h *harness) expectGateway(expected int) {
	h.t.Helper()
	if gatewayIndex := h.session.GetGatewayIndex(); gatewayIndex != expected {
		h.t.Fatalf("the session uses gateway %d, expected %d", gatewayIndex, expected)
	}
}

func TestLateRequestsMoveInOrderAndEitherReplyCompletesThem(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(3, 0)
	h.expectRequests(1, 2, 3)
	h.runNextTimer()
	// The bytes after the pong belong to the connection that has just become active.
	reply := wire.AppendClientReply(nil, newReply(2, multibatch.StatusApplied))
	data := slices.Concat(newLatencyPong(time.Millisecond), reply, reply[:5])
	if consumedCount := h.receiveOnStandby(data); consumedCount != len(data)-5 {
		t.Fatalf("%d bytes are consumed, expected %d", consumedCount, len(data)-5)
	}
	h.expectGateway(1)
	h.expectRequests(1, 2, 3)
	h.receiveOnStandby(wire.AppendClientReply(nil, newReply(3, multibatch.StatusGap)))
	h.receiveOnStandby(wire.AppendClientReply(nil, newReply(1, multibatch.StatusApplied)))
	h.expectRequests()

	h.session.Abandon(3, ErrDeadline)
	h.expectOutcomes(OutcomeApplied, OutcomeApplied, OutcomeUnknown)
}

func TestEquallySlowStandbyGetsNoCopyAndFewPings(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(1, 0)
	for h.now < time.Second {
		h.runNextTimer()
		h.receive(wire.AppendClientPong(nil, wire.ClientPong{}))
		h.receiveOnStandby(newLatencyPong(h.now))
	}
	h.expectGateway(0)
	h.expectRequests(1)
	if pingCount := len(h.standbySent); pingCount == 0 || pingCount > 6 {
		t.Errorf("the standby connection has %d pings, expected 1 to 6", pingCount)
	}
}

func TestHighUsualLatencyCausesOneMoveAndNoFlapping(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(1, 0)
	h.now += 30 * time.Millisecond
	h.reply(1, multibatch.StatusApplied)
	h.runNextTimer()
	for range 4 {
		h.receiveOnStandby(newLatencyPong(time.Millisecond))
		h.expectGateway(1)
	}
}

func TestSessionMovesSoonAfterOnlyTheStandbyGatewayHasRecovered(t *testing.T) {
	const latency = 200 * time.Millisecond
	h := newReadyStandbyHarness(t)
	h.submit(1, 0)
	h.runNextTimer()
	h.now = latency
	h.receiveOnStandby(newLatencyPong(time.Second))
	h.reply(1, multibatch.StatusApplied)
	h.runNextTimer()
	h.receiveOnStandby(newLatencyPong(time.Millisecond))
	h.expectGateway(1)
	if h.now > 2*time.Second {
		t.Errorf("the session moves at %v, expected at most 2 s", h.now)
	}
}

func TestRepliesStayLateUntilTheBudgetAllowsAProbe(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.session.hedging.refillTime = 2 * h.session.group.getRefillInterval()
	h.submit(1, 0)
	h.now += 2 * time.Millisecond
	h.reply(1, multibatch.StatusApplied)
	for sequence := uint64(2); len(h.standbySent) == 0; sequence++ {
		if h.now > 3*time.Second {
			t.Fatal("no probe has followed a rise of the latency from 2 to 15 ms within 3 s")
		}
		h.submit(1, 0)
		h.now += 15 * time.Millisecond
		h.reply(sequence, multibatch.StatusApplied)
	}
	h.receiveOnStandby(newLatencyPong(3 * time.Millisecond))
	h.expectGateway(1)
}

// With the first late reply in the smoothed latency, no later reply of 7 ms would be late.
func TestFirstLateReplyDoesNotHideTheSecond(t *testing.T) {
	h := newReadyStandbyHarness(t)
	for index, latency := range []time.Duration{2 * time.Millisecond, 7 * time.Millisecond, 7 * time.Millisecond} {
		h.submit(1, 0)
		h.now += latency
		h.reply(uint64(index+1), multibatch.StatusApplied)
	}
	h.receiveOnStandby(newLatencyPong(2 * time.Millisecond))
	h.expectGateway(1)
}

func TestLateReplyThatOvertakesThePongStillCausesAMove(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(1, 0)
	h.now += 2 * time.Millisecond
	h.reply(1, multibatch.StatusApplied)
	h.submit(1, 0)
	h.runNextTimer()
	h.reply(2, multibatch.StatusApplied)
	h.receiveOnStandby(newLatencyPong(3 * time.Millisecond))
	h.expectGateway(1)
}

func TestCopiesStayWithinTheirBudget(t *testing.T) {
	const requestCount = 2000
	h := newReadyStandbyHarness(t)
	copyCount := 0
	for sequence := uint64(1); sequence <= requestCount; sequence++ {
		h.submit(1, 0)
		h.sent = nil
		if sequence%5 == 0 {
			h.now += 100 * time.Millisecond
			h.session.Tick(h.now)
			h.receiveOnStandby(newLatencyPong(0))
			h.receiveOnStandby(newLatencyPong(time.Hour))
		}
		for _, frame := range h.sent {
			if frame.GetType() == wire.ClientFrameRequest {
				copyCount++
			}
		}
		h.reply(sequence, multibatch.StatusApplied)
	}
	// The documented bucket has 6 tokens, and gains 20 in these 40 s.
	if copyCount < 10 || copyCount > 26 {
		t.Errorf("%d requests in %v have %d copies, expected 10 to 26", requestCount, h.now, copyCount)
	}
}

func TestLostConnectionContinuesOnTheStandby(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(2, 0)
	h.expectRequests(1, 2)
	h.getConnection().OnDisconnected(h.now, errors.New("reset"))
	h.expectGateway(1)
	h.expectRequests(1, 2)
}

func TestNoStandbyWithAReleasedGatewayOrAForeignList(t *testing.T) {
	for _, listed := range [][]string{nil, {"b:1", "c:1"}} {
		h := newStandbyHarness(t, listed...)
		for h.submit(1, 0); h.now < time.Minute; h.runNextTimer() {
			h.receive(wire.AppendClientPong(nil, wire.ClientPong{}))
		}
		if len(h.connections) > 1 {
			t.Errorf("the list %v causes standby connections to %v", listed, h.connections[1:])
		}
	}
}

func TestLearnedGatewayOfAnotherClusterIsNeverUsed(t *testing.T) {
	h := newStandbyHarness(t, "a:1", "b:1", "c:1")
	h.session.active.OnDisconnected(h.now, errors.New("reset"))
	for range 30 {
		h.waitForDial()
		c := h.session.candidate
		if c.GetGatewayIndex() == 0 {
			c.OnDisconnected(h.now, errors.New("refused"))
			continue
		}
		h.sent = nil
		c.OnConnected(h.now)
		if hello, err := wire.ParseClientHello(h.sent[0]); err != nil || hello.ClusterID != [16]byte{9} {
			t.Fatalf("the hello is %+v with error %v, expected the cluster ID of the welcome", hello, err)
		}
		h.receive(newErrorFrame(wire.ClientErrorWrongCluster))
	}
	if h.session.GetState() != StateDisconnected || !slices.Contains(h.connections[25:], 0) {
		t.Errorf("the state is %d after dials to %v, expected further attempts at gateway 0",
			h.session.GetState(), h.connections)
	}
}

func TestPauseOfBothGatewaysCostsOnePing(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.session.dialer.checkTime = NoDeadline
	h.submit(1, 0)
	for h.session.GetNextDeadline() < time.Second {
		h.runNextTimer()
	}
	if count := h.session.group.GetStatistics().PingCount; count != 1 {
		t.Errorf("the ping count is %d, expected 1", count)
	}
}

func TestRepliesThatAreAsLateAsThePongCauseNoSecondProbe(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.session.dialer.checkTime = NoDeadline
	for index, latency := range []time.Duration{2, 300, 300} {
		h.submit(1, 0)
		h.advanceTime(latency * time.Millisecond)
		h.reply(uint64(index+1), multibatch.StatusApplied)
		h.receiveOnStandby(newLatencyPong(0))
	}
	if count := h.session.group.GetStatistics().PingCount; count != 1 {
		t.Errorf("the ping count is %d, expected 1", count)
	}
}
