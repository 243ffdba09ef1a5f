package gateway

import (
	"fmt"
	"math"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) openSearchingSessions(count int) (clients []*testClient) {
	for range count {
		clients = append(clients, h.openSession(""))
	}
	return clients
}

// sendSearches returns the number of events that the gateway admits before any reply.
func (h *harness) sendSearches(clients []*testClient, requestCount uint64, eventCount int) uint64 {
	initialCount := h.gateway.GetStatistics().EventCount
	search := reservation.NewHoldBestAvailable(1, 0, 2, reservation.ID{1}, reservation.ID{1}, 0)
	events := eventview.ViewEventBytes(repeatEvent(search, eventCount))
	for _, client := range clients {
		for sequence := range requestCount {
			request := wire.ClientRequest{Sequence: sequence + 1, LowestUnanswered: 1, Events: events}
			client.send(wire.AppendClientRequest(nil, request))
		}
	}
	h.poll()
	return h.gateway.GetStatistics().EventCount - initialCount
}

func TestConnectionsShareOneWindow(t *testing.T) {
	const clientCount, requestCount = 200, 32
	for _, test := range []struct {
		hint             uint64
		eventCount       int
		maxAdmittedCount uint64
	}{
		{0, 64, 2304},
		{0, 1, 2250 + 8*clientCount},
		{math.MaxUint64, 64, 320},
		{math.MaxUint64, 1, 288 + clientCount},
	} {
		t.Run(fmt.Sprintf("hint %x, %d events", test.hint, test.eventCount), func(t *testing.T) {
			h := newHarness(t, Options{})
			clients, buyers := h.openSearchingSessions(clientCount), h.openSearchingSessions(2)
			h.gateway.uplink.weightHint.Store(test.hint)
			if count := h.sendSearches(clients, requestCount, test.eventCount); count > test.maxAdmittedCount {
				t.Fatalf("%d searches are in flight, expected at most %d", count, test.maxAdmittedCount)
			}
			buyers[0].sendRequests(1, 1)
			requireEqual(t, "admitted events of other clients", h.sendSearches(buyers[1:], 1, 1), 2)
			h.answerAllPacks(0)
			for _, client := range clients {
				requireEqual(t, "reply count", client.getReplyCount(), requestCount)
			}
		})
	}
}

func TestClosedAndBlockedConnectionsHoldNoPartOfTheWindow(t *testing.T) {
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(200)
	h.sendSearches(clients, 8, 64)
	for _, client := range clients[:100] {
		h.gateway.RejectClient(client.handle, "closed by the test")
	}
	for _, client := range clients[100:190] {
		client.isBlocked = true
	}
	h.answerAllPacks(0)
	for _, client := range clients[190:] {
		requireEqual(t, "reply count", client.getReplyCount(), 8)
	}
}

func TestSearchesOfManyLightConnectionsAreBounded(t *testing.T) {
	// A filtered search of a large section takes up to 0.12 ms, so this count is about 250 ms of execution.
	const maxAdmittedCount, clientCount = 2000, 2500
	h := newHarness(t, Options{})
	clients := h.openSearchingSessions(clientCount)
	h.gateway.uplink.weightHint.Store(math.MaxUint64)
	count := h.sendSearches(clients, 1, 1)
	if count > maxAdmittedCount {
		t.Fatalf("%d searches are in flight, expected at most %d", count, maxAdmittedCount)
	}
	requireEqual(t, "WaitingClientCount", h.gateway.GetStatistics().WaitingClientCount, clientCount-int(count))
}
