package server

import (
	"sync"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// httpConnectionBudget is an httpserver.ConnectionBudget. While it is open, each connection beyond
// reservedCount takes the descriptor of one client connection, so an unused HTTP API costs clients nothing.
type httpConnectionBudget struct {
	clients                 *eventloop.Listener
	clientLimit             int
	reservedCount, maxCount int

	mutex sync.Mutex
	count int
}

// newHTTPConnectionBudget leaves clients at least a quarter of their connections.
func (n *GatewayNode) newHTTPConnectionBudget() *httpConnectionBudget {
	reservedCount := n.descriptors.reservedHTTPCount + n.spareDescriptorCount
	return &httpConnectionBudget{
		clients: n.listener, clientLimit: n.connectionLimit, reservedCount: reservedCount,
		maxCount: min(n.options.Cluster.Gateway.MaxHTTPConnectionCount, reservedCount+n.connectionLimit*3/4),
	}
}

// TryAcquire implements httpserver.ConnectionBudget.
func (b *httpConnectionBudget) TryAcquire() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.count == b.maxCount {
		return false
	}
	if b.count >= b.reservedCount {
		if clientCount := b.clients.AdjustConnectionCount(1); clientCount > b.clientLimit {
			b.clients.AdjustConnectionCount(-1)
			return false
		}
	}
	b.count++
	return true
}

// Release implements httpserver.ConnectionBudget.
func (b *httpConnectionBudget) Release() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.count--
	if b.count >= b.reservedCount {
		b.clients.AdjustConnectionCount(-1)
	}
}
