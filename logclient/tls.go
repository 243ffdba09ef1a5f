package logclient

import (
	"crypto/tls"
	"net"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// sessionCacheSize is the number of gateways at which a client can resume its TLS session.
const sessionCacheSize = 4

// buildConnectionTLSConfig adapts Config.TLSConfig to one connection.
func buildConnectionTLSConfig(shared *tls.Config, address string, isOptional bool) *tls.Config {
	config := shared.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	if isOptional {
		config.NextProtos = append(slices.Clip(config.NextProtos), wire.ClientStandbyProtocol)
	}
	if config.ClientSessionCache != nil {
		config.ClientSessionCache = gatewaySessionCache{config.ClientSessionCache, address}
	}
	return config
}

// gatewaySessionCache stores session tickets by address. crypto/tls would store them by server name, which all
// gateways share, although each accepts only its own tickets.
type gatewaySessionCache struct {
	shared  tls.ClientSessionCache
	address string
}

func (c gatewaySessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.shared.Get(c.address)
}

func (c gatewaySessionCache) Put(_ string, state *tls.ClientSessionState) {
	c.shared.Put(c.address, state)
}
