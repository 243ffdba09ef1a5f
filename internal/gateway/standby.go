package gateway

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// latencyPeriod is the resolution of peakLatency. A client compares the value with a request that is
// late now, so it has to cover only the delay of that client's ping.
const latencyPeriod = 50 * time.Millisecond

// peakLatency is the highest latency of the packs that were answered in the current and the previous period.
type peakLatency struct {
	period            time.Duration
	current, previous time.Duration
}

func (p *peakLatency) observeLatency(now, latency time.Duration) {
	switch period := now / latencyPeriod; period {
	case p.period:
	case p.period + 1:
		*p = peakLatency{period: period, previous: p.current}
	default:
		*p = peakLatency{period: period}
	}
	p.current = max(p.current, latency)
}

// getRecentLatency returns wire.ClientPong.RecentLatency.
func (g *Gateway) getRecentLatency() time.Duration {
	g.peakLatency.observeLatency(g.now, 0)
	latency := max(g.peakLatency.current, g.peakLatency.previous)
	if p := &g.packer; p.packs.GetLength() > 0 {
		return max(latency, g.now-p.packs.GetItems()[0].openTime)
	} else if len(p.routes) > 0 {
		return max(latency, g.now-p.openTime)
	}
	return latency
}

// SetGatewayAddresses sets the list that clients get before their welcome. Connected clients get it
// within one sweep.
func (g *Gateway) SetGatewayAddresses(addresses []string) {
	g.gatewaysFrame = wire.AppendClientGateways(nil, addresses)
	g.gatewaysGeneration++
}

func (g *Gateway) sendGatewaysIfChanged(client *Client) {
	if client.acceptsGateways && client.gatewaysGeneration != g.gatewaysGeneration {
		client.gatewaysGeneration = g.gatewaysGeneration
		client.link.Write(g.gatewaysFrame)
	}
}

func (g *Gateway) markStandby(client *Client) { client.isStandby, g.mayHaveStandby = true, true }

func (g *Gateway) isNearLimit(client *Client) bool {
	return g.options.IsNearLimit != nil && g.options.IsNearLimit(client.link)
}

func (g *Gateway) shouldEvictStandby(client *Client) bool {
	return client.isStandby && client.inFlightCount == 0 && g.isNearLimit(client)
}

func (g *Gateway) evictStandby(client *Client) {
	g.sendFrame(client, wire.AppendClientError(g.frame[:0], wire.ClientError{
		Code: wire.ClientErrorTooManyConnections, Text: "the gateway has no capacity for a standby connection",
	}))
	g.closeClient(client)
}

// evictStandbysFor makes room for a client that will send requests. Near the limit the sweep closes the
// standby connections; beyond it, one is closed at once.
func (g *Gateway) evictStandbysFor(client *Client) {
	if !g.mayHaveStandby || !g.isNearLimit(client) {
		return
	}
	g.fastSweepEndTime = g.now + 2*fastSweepPeriod
	if !client.isOverLimit {
		return
	}
	index := slices.IndexFunc(g.clients, g.shouldEvictStandby)
	if g.mayHaveStandby = index >= 0; g.mayHaveStandby {
		g.evictStandby(g.clients[index])
		client.isOverLimit = false
	}
}
