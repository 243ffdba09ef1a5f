package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (h *harness) connectClient(hello wire.ClientHello, isOverLimit bool) *testClient {
	client := &testClient{core: h.gateway}
	client.handle = h.gateway.AddClient(h.now, client, isOverLimit)
	h.clients = append(h.clients, client)
	hello.Secret[0] = byte(len(h.clients))
	client.send(wire.AppendClientHello(nil, hello))
	h.answerAllPacks(0)
	return client
}

func (h *harness) queryRecentLatency(client *testClient) time.Duration {
	client.send(wire.AppendClientPing(nil, wire.ClientPing{IsStandby: true}))
	h.poll()
	pong, err := wire.ParseClientPong(client.frames[len(client.frames)-1])
	require.NoError(h.t, err)
	requireEqual(h.t, "HasLatency", pong.HasLatency, true)
	return pong.RecentLatency
}

func TestStandbyPongReportsTheLatencyOfOtherClients(t *testing.T) {
	h := newHarness(t, Options{})
	working, standby := h.openSession(""), h.connectClient(wire.ClientHello{IsStandby: true}, false)
	working.sendRequests(1, 1)
	h.poll()
	h.advance(70 * time.Millisecond)
	requireEqual(t, "latency with an unanswered pack", h.queryRecentLatency(standby), 70*time.Millisecond)
	h.answerAllPacks(0)
	h.advance(latencyPeriod)
	requireEqual(t, "latency just after the answer", h.queryRecentLatency(standby), 70*time.Millisecond)
	h.advance(latencyPeriod)
	requireEqual(t, "latency of an idle gateway", h.queryRecentLatency(standby), 0)
}

func TestStandbyConnectionsYieldToWorkingOnes(t *testing.T) {
	isNearLimit, standbyHello := false, wire.ClientHello{IsStandby: true}
	h := newHarness(t, Options{IsNearLimit: func(ClientLink) bool { return isNearLimit }})
	promoted := h.connectClient(standbyHello, false)
	first, second := h.connectClient(standbyHello, false), h.connectClient(standbyHello, false)
	promoted.sendRequests(1, 1)
	h.answerAllPacks(0)

	isNearLimit = true
	h.requireFailure(h.connectClient(standbyHello, false), wire.ClientErrorTooManyConnections)
	working := h.connectClient(wire.ClientHello{}, true)
	requireEqual(t, "welcome count beyond the limit", len(working.getFrames(wire.ClientFrameWelcome)), 1)
	h.requireFailure(first, wire.ClientErrorTooManyConnections)
	h.advance(2 * fastSweepPeriod)
	h.requireFailure(second, wire.ClientErrorTooManyConnections)
	requireEqual(t, "isClosed of a working connection", promoted.isClosed || working.isClosed, false)
	h.requireFailure(h.connectClient(wire.ClientHello{}, true), wire.ClientErrorTooManyConnections)
}

func TestOnlyClientsThatAskGetTheGatewayList(t *testing.T) {
	h := newHarness(t, Options{})
	h.gateway.SetTopology(wire.ClientGateway{Address: "a:1"}, []wire.ClientGateway{{Address: "a:1"}})
	released := h.connectClient(wire.ClientHello{}, false)
	current := h.connectClient(wire.ClientHello{AcceptsGateways: true}, false)
	requireEqual(t, "type of the first frame", current.frames[0].GetType(), wire.ClientFrameGateways)
	expected := []wire.ClientGateway{{Address: "a:1"}, {Address: "b:2"}}
	h.gateway.SetTopology(expected[0], []wire.ClientGateway{{Address: "a:1"}, {Address: "b:2", Zone: "west"}})
	h.advance(2 * h.gateway.getSweepPeriod())

	requireEqual(t, "list count of a released client", len(released.getFrames(wire.ClientFrameGateways)), 0)
	lists := current.getFrames(wire.ClientFrameGateways)
	requireEqual(t, "list count", len(lists), 2)
	if topology, err := wire.ParseClientTopology(lists[1]); err != nil || !slices.Equal(topology.Gateways, expected) {
		t.Errorf("the list is %v with error %v, expected %v", topology.Gateways, err, expected)
	}
}

func TestTopologyNamesTheSenderAndItsConnectionCount(t *testing.T) {
	h := newHarness(t, Options{})
	gateways := []wire.ClientGateway{{Address: "a:1", Zone: "east"}, {Address: "b:1", Zone: "west"}}
	h.gateway.SetTopology(gateways[1], gateways)
	h.connectClient(wire.ClientHello{}, false)
	client := h.connectClient(wire.ClientHello{AcceptsGateways: true, AcceptsTopology: true}, false)
	topology, err := wire.ParseClientTopology(client.frames[0])
	require.NoError(t, err)
	if topology.ConnectionCount != 2 || topology.Sender != gateways[1] || !slices.Equal(topology.Gateways, gateways) {
		t.Errorf("the topology is %+v, expected 2 connections at the second of %v", topology, gateways)
	}
}

func TestStandbyPongReportsTheWaitInTheSockets(t *testing.T) {
	h := newHarness(t, Options{})
	standby := h.connectClient(wire.ClientHello{IsStandby: true}, false)
	delays := metrics.LoopDelays{Input: 60 * time.Millisecond}
	h.gateway.SetDelaySource(func() metrics.LoopDelays { return delays })
	h.poll()
	delays.Input = 0
	requireEqual(t, "latency just after a pause", h.queryRecentLatency(standby), 60*time.Millisecond)
}

func TestStandbyPongCountsAStallFromTheLastResult(t *testing.T) {
	h := newHarness(t, Options{})
	working, standby := h.openSession(""), h.connectClient(wire.ClientHello{IsStandby: true}, false)
	h.advance(20 * time.Millisecond)
	working.sendRequests(1, 1)
	h.poll()
	h.advance(10 * time.Millisecond)
	requireEqual(t, "latency", h.queryRecentLatency(standby), 30*time.Millisecond)
}
