package server

import (
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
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

func (d *gatewayDigest) getValue() string {
	current, cached := d.cluster.GetCurrent(), d.cached.Load()
	if cached == nil || cached.source != current {
		cached = &cachedGatewayDigest{current, httpjson.ComputeGatewayDigest(current.ListHTTPGateways())}
		d.cached.Store(cached)
	}
	return cached.value
}
