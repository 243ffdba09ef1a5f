package server

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/node/admin"
)

// getConnectionPools reports each limit at which the node refuses connections. clientCount includes the
// clients that use datagrams, which hold no descriptor.
func (p *process) getConnectionPools(clientCount int) []admin.ConnectionPool {
	descriptorCount := p.gateway.listener.AdjustConnectionCount(0)
	httpCount, borrowedCount := p.httpBudget.getCounts()
	pools := []admin.ConnectionPool{{Name: "client", Used: descriptorCount, Limit: p.gateway.connectionLimit}}
	if p.addresses.HTTPAddress != "" {
		pools = append(pools, admin.ConnectionPool{Name: "http", Used: httpCount, Limit: p.httpBudget.maxCount})
	}
	if p.gateway.acceptsDatagrams() {
		datagramCount := max(clientCount-(descriptorCount-borrowedCount), 0)
		pools = append(pools,
			admin.ConnectionPool{Name: "datagram", Used: datagramCount, Limit: p.gateway.getDatagramLimit()})
	}
	return pools
}

// getCounts returns the open connections, and how many of them use the descriptor of a client.
func (b *httpConnectionBudget) getCounts() (count, borrowedCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.count, max(b.count-b.reservedCount, 0)
}

func (n *GatewayNode) getDatagramLimit() int {
	return cmp.Or(n.options.Cluster.Gateway.MaxConnectionCount, defaultDatagramConnectionLimit)
}
