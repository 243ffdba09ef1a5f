package clientcore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/multibatch"
	"github.com/palomar-seats/packlog/internal/wire"
)

// standbyHarness adds a StandbyDriver to harness.
type standbyHarness struct {
	*harness
	standbyConnections []int
	standbySent        []wire.ClientFrame
}

func (h *standbyHarness) ConnectStandby(gatewayIndex int, _ bool) {
	h.standbyConnections = append(h.standbyConnections, gatewayIndex)
}

func (h *standbyHarness) SendStandby(frame []byte) {
	h.standbySent = append(h.standbySent, slices.Clone(frame))
}
func (h *standbyHarness) DisconnectStandby() {}
func (h *standbyHarness) SwapConnections()   {}

// newStandbyHarness returns a session whose gateway, "a:1", has sent listed. Without any it is a released one.
func newStandbyHarness(t *testing.T, listed ...string) *standbyHarness {
	h := &standbyHarness{harness: newHarness(t, Config{Addresses: []string{"a:1"}, LearnsGateways: true}, 1)}
	h.session.EnableStandby(h)
	h.session.OnConnected(h.now)
	if len(listed) > 0 {
		h.receive(wire.AppendClientGateways(nil, listed))
	}
	h.receive(newWelcome())
	h.session.OpenStandby(h.now)
	return h
}

func newReadyStandbyHarness(t *testing.T) *standbyHarness {
	h := newStandbyHarness(t, "a:1", "b:1")
	h.session.GetConnectionEvents(true).OnConnected(h.now)
	h.receiveOnStandby(newWelcome())
	h.sent, h.standbySent = nil, nil
	return h
}

func newWelcome() []byte {
	return wire.AppendClientWelcome(nil, wire.ClientWelcome{Session: testSessionID, ClusterID: [16]byte{9}})
}

func newLatencyPong(latency time.Duration) []byte {
	return wire.AppendClientPong(nil, wire.ClientPong{RecentLatency: latency, HasLatency: true})
}

func (h *standbyHarness) receiveOnStandby(data []byte) int {
	return h.session.GetConnectionEvents(true).Receive(h.now, data)
}

func (h *standbyHarness) expectGateway(expected int) {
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

	// The previous gateway still holds a copy, so a refusal of the new one proves nothing.
	h.refuse(3, h.session.epoch)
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
	if h.expectGateway(1); h.now > 2*time.Second {
		t.Errorf("the session moves at %v, expected at most 2 s", h.now)
	}
}

func TestCopiesStayWithinTheirBudget(t *testing.T) {
	const requestCount = 2000
	h := newReadyStandbyHarness(t)
	copyCount := 0
	for sequence := uint64(1); sequence <= requestCount; sequence++ {
		h.submit(1, 0)
		if h.sent = nil; sequence%5 == 0 {
			h.now += 100 * time.Millisecond
			h.session.Tick(h.now)
			h.receiveOnStandby(newLatencyPong(0))
			h.receiveOnStandby(newLatencyPong(time.Hour))
			copyCount += len(h.sent)
		}
		h.reply(sequence, multibatch.StatusApplied)
	}
	if copyCount < requestCount/50 || copyCount > requestCount/20 {
		t.Errorf("%d requests have %d copies, expected 2 to 5%%", requestCount, copyCount)
	}
}

func TestLostConnectionContinuesOnTheStandby(t *testing.T) {
	h := newReadyStandbyHarness(t)
	h.submit(2, 0)
	h.expectRequests(1, 2)
	h.session.OnDisconnected(h.now, errors.New("reset"))
	h.expectGateway(1)
	h.expectRequests(1, 2)
}

func TestNoStandbyWithAReleasedGatewayOrAForeignList(t *testing.T) {
	for _, listed := range [][]string{nil, {"b:1", "c:1"}} {
		h := newStandbyHarness(t, listed...)
		for h.submit(1, 0); h.now < time.Minute; h.runNextTimer() {
			h.receive(wire.AppendClientPong(nil, wire.ClientPong{}))
		}
		if len(h.standbyConnections) > 0 {
			t.Errorf("the list %v causes standby connections to %v", listed, h.standbyConnections)
		}
	}
}

func TestLearnedGatewayOfAnotherClusterIsNeverUsed(t *testing.T) {
	h := newStandbyHarness(t, "a:1", "b:1")
	h.session.GetConnectionEvents(true).OnConnected(h.now)
	if hello, err := wire.ParseClientHello(h.standbySent[0]); err != nil || hello.ClusterID != [16]byte{9} {
		t.Fatalf("the standby hello is %+v with error %v, expected the cluster ID of the welcome", hello, err)
	}
	h.receiveOnStandby(wire.AppendClientError(nil, wire.ClientError{Code: wire.ClientErrorWrongCluster}))
	for range 5 {
		h.session.OnDisconnected(h.now, errors.New("refused"))
		h.runNextTimer()
	}
	if expected := make([]int, 6); !slices.Equal(h.connections, expected) {
		t.Errorf("the session connects to %v, expected %v", h.connections, expected)
	}
}
