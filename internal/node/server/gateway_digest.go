package server

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/node/config"
)

// gatewayDigest tells HTTP clients, which have no lasting connection, that the list of gateways has changed.
type gatewayDigest struct {
	cluster *config.Cluster
	cached  atomic.Pointer[cachedGatewayDigest]
}

type cachedGatewayDigest struct {
	source *config.Cluster
	value  string
}

// getValue does not depend on the order of the list, which may differ between nodes.
func (d *gatewayDigest) getValue() string {
	current, cached := d.cluster.GetCurrent(), d.cached.Load()
	if cached == nil || cached.source != current {
		var addresses []string
		for _, gateway := range current.ListHTTPGateways() {
			addresses = append(addresses, gateway.Address)
		}
		slices.Sort(addresses)
		cached = &cachedGatewayDigest{current, fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, addresses)))}
		d.cached.Store(cached)
	}
	return cached.value
}
