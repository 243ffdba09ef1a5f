package gateway

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestStoppingGatewayClosesItsClientsGraduallyAndServesTheRest(t *testing.T) {
	const clientCount = 100
	h := newHarness(t, Options{})
	for range clientCount {
		h.connectClient(wire.ClientHello{}, false)
	}
	first, busy := h.clients[0], h.clients[clientCount-1]
	busy.sendRequests(1, 1)
	h.poll()
	shedder := h.gateway.BeginShedding(h.now)
	h.advance(clientCount / 4 * sheddingInterval)
	requireEqual(t, "hasEnded after a quarter", shedder.CloseDueClients(h.now), false)
	requireEqual(t, "connection count", len(h.gateway.clients), 3*clientCount/4)

	first.sendRequests(1, 1)
	h.answerAllPacks(0)
	h.advance(clientCount * sheddingInterval)
	requireEqual(t, "hasEnded", shedder.CloseDueClients(h.now), true)
	for _, client := range []*testClient{first, busy} {
		requireEqual(t, "reply count", len(client.getFrames(wire.ClientFrameReply)), 1)
		h.requireFailure(client, wire.ClientErrorShuttingDown)
	}
}
