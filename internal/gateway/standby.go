package gateway

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// latencyPeriod is the resolution of peakLatency. A client compares the value with a request that is
// late now, so it has to cover only the delay of that client's ping.
const latencyPeriod = 50 * time.Millisecond

// minReportedLoopDelay exceeds the delays of an idle loop, which must report a latency of 0.
const minReportedLoopDelay = time.Millisecond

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

func (p *peakLatency) getLatency(now time.Duration) time.Duration {
	p.observeLatency(now, 0)
	return max(p.current, p.previous)
}

// observeLoopDelay makes a gateway that lacks CPU time report a high latency, although its packs are answered fast.
func (g *Gateway) observeLoopDelay() {
	if delays := g.readDelays(); delays.Input+delays.Output >= minReportedLoopDelay {
		g.peakLatency.observeLatency(g.now, delays.Input+delays.Output)
	}
}

// getRecentLatency returns wire.ClientPong.RecentLatency.
func (g *Gateway) getRecentLatency() time.Duration {
	g.observeLoopDelay()
	peak := g.peakLatency.getLatency(g.now)
	return max(peak, g.getStallDuration(peak), time.Duration(g.uplink.recentLatency.Load()))
}

// getStallDuration returns 0 unless an unanswered request is older than peak. On a lightly loaded gateway the stall
// may have begun well before that request, so it counts from the last result if that is recent, and otherwise
// from the primary's last heartbeat.
func (g *Gateway) getStallDuration(peak time.Duration) time.Duration {
	groups := g.unansweredGroups.GetItems()
	if len(groups) == 0 || g.now-groups[0].openTime <= peak {
		return 0
	}
	startTime := groups[0].openTime
	if startTime-g.lastResultTime < latencyPeriod {
		startTime = min(startTime, g.lastResultTime)
	} else {
		startTime = min(startTime, time.Duration(g.uplink.primaryContactTime.Load()))
	}
	return g.now - startTime
}

// SetTopology sets what clients learn before their welcome: this gateway and the list of all. Connected clients
// learn it within one sweep.
func (g *Gateway) SetTopology(self wire.ClientGateway, gateways []wire.ClientGateway) {
	g.topology = wire.ClientTopology{Sender: self, Gateways: gateways}
	g.gatewaysGeneration++
}

func (g *Gateway) sendGatewaysIfChanged(client *Client) {
	if !client.acceptsGateways || client.gatewaysGeneration == g.gatewaysGeneration {
		return
	}
	client.gatewaysGeneration = g.gatewaysGeneration
	if client.acceptsTopology {
		g.topology.ConnectionCount = uint32(len(g.clients))
		g.frame = wire.AppendClientTopology(g.frame[:0], g.topology)
	} else {
		g.frame = wire.AppendClientGateways(g.frame[:0], g.topology.Gateways)
	}
	client.link.Write(g.frame)
}

func (c *Client) usesDatagrams() bool {
	socket, isSocket := c.link.(socketLink)
	return isSocket && socket.IsDatagram()
}

func (g *Gateway) markStandby(client *Client) {
	if !client.isStandby && !client.usesDatagrams() {
		g.uplink.tcpStandbyCount.Add(1)
	}
	client.isStandby, g.mayHaveStandby = true, true
}

func (g *Gateway) unmarkStandby(client *Client) {
	if client.isStandby && !client.usesDatagrams() {
		g.uplink.tcpStandbyCount.Add(-1)
	}
	client.isStandby = false
}

// exceedsConnectionLimit decides at the hello. Since it was accepted, the connection may have released its descriptor,
// and others may have closed. Standby connections do not count, because the sweeps close them.
func (g *Gateway) exceedsConnectionLimit(client *Client) bool {
	countExcess := g.options.CountExcessConnections
	return client.isOverLimit && !client.usesDatagrams() &&
		(countExcess == nil || int(g.uplink.tcpStandbyCount.Load()) < countExcess())
}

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
	if index < 0 {
		g.mayHaveStandby = false
		return
	}
	g.evictStandby(g.clients[index])
	client.isOverLimit = false
}
