package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// sheddingInterval is the time per closed connection. Each may cause a handshake at another gateway.
	sheddingInterval = time.Millisecond
	// maxSheddingDuration leaves time for the drain within the stop timeout of the service units.
	maxSheddingDuration = 8 * time.Second
)

// Shedder sends the clients of a stopping gateway to other gateways at a steady rate, while it serves the rest.
type Shedder struct {
	gateway *Gateway
	// The connection count falls to 0 at endTime, by one per interval.
	endTime, interval time.Duration
}

// BeginShedding must follow the close of the listener, and precede BeginDrain.
func (g *Gateway) BeginShedding(now time.Duration) Shedder {
	connectionCount := time.Duration(max(len(g.clients), 1))
	interval := min(sheddingInterval, maxSheddingDuration/connectionCount)
	return Shedder{gateway: g, endTime: now + connectionCount*interval, interval: interval}
}

// CloseDueClients reports whether the shedding has ended. It leaves a client with unanswered requests to a later
// call or to the drain.
func (s Shedder) CloseDueClients(now time.Duration) (hasEnded bool) {
	g := s.gateway
	g.now = now
	remainingCount := int((s.endTime - now) / s.interval)
	for index := len(g.clients) - 1; index >= 0 && len(g.clients) > remainingCount; index-- {
		if client := g.clients[index]; client.inFlightCount == 0 {
			g.failClient(client, wire.ClientErrorShuttingDown, "the gateway is shutting down")
		}
	}
	return now >= s.endTime || len(g.clients) == 0
}
