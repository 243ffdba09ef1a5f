package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
)

// groupArrivals describes how the requests of a group have reached the gateway.
type groupArrivals struct {
	// socketWait is the sum of their waits in the sockets, and offset that of their times after openTime.
	socketWait, offset time.Duration
	cpuWaitAtOpen      time.Duration
	// turnWait is the sum of their waits for a turn. If hasRequest, the longest is that of the route at slowestIndex.
	turnWait, maxTurnWait time.Duration
	slowestIndex          int
	hasRequest            bool
	lightCount            int // of the requests outside laneBulk
}

// SetDelaySource gives the gateway the delays of the event loop that drives it.
func (g *Gateway) SetDelaySource(getDelays func() metrics.LoopDelays) { g.getDelays = getDelays }

func (g *Gateway) readDelays() metrics.LoopDelays {
	if g.getDelays == nil {
		return metrics.LoopDelays{}
	}
	return g.getDelays()
}

// observeArrival follows the addition of a batch to group.
func (g *Gateway) observeArrival(group *batchGroup, route *route, turnWait time.Duration) {
	delays := g.readDelays()
	if len(group.routes) == 1 {
		group.arrivals.cpuWaitAtOpen = delays.CPUWait
		if route.client != nil && delays.Input+delays.Output >= maxClientLoopDelay {
			g.uplink.handlers.hasDelayedClient.Store(true)
		}
	}
	group.arrivals.socketWait += delays.Input / 2 // Arrivals are spread over the bound.
	group.arrivals.offset += g.now - group.openTime
	group.arrivals.turnWait += turnWait
	if route.isRequest() && route.getLane() != laneBulk {
		group.arrivals.lightCount++
	}
	if a := &group.arrivals; (turnWait > a.maxTurnWait || !a.hasRequest) && route.isRequest() {
		a.hasRequest, a.maxTurnWait, a.slowestIndex = true, turnWait, len(group.routes)-1
	}
}

// observeResult records the mean request of an answered group once for each of its requests.
func (g *Gateway) observeResult(group *batchGroup, unansweredCount int) {
	g.peakLatency.observeLatency(g.now, g.now-group.openTime)
	g.observeProgress()
	primary, delays, requestCount := group.primaryTiming, g.readDelays(), time.Duration(len(group.routes))
	stages := metrics.StageDurations{
		metrics.StageSocket:      group.arrivals.socketWait / requestCount,
		metrics.StagePackWait:    max(group.firstSendTime-group.openTime-group.arrivals.offset/requestCount, 0),
		metrics.StageLink:        max(g.now-group.firstSendTime-primary.GetTotal(), 0),
		metrics.StagePrepareWait: primary.PrepareWait,
		metrics.StageSync:        primary.Sync,
		metrics.StageExecution:   primary.Execution,
		metrics.StageReply:       delays.Output / 2,
		metrics.StageCPUWait:     delays.CPUWait - group.arrivals.cpuWaitAtOpen + primary.CPUWait,
	}
	g.reportSlowRequest(group, &stages)
	stages[metrics.StageSocket] += group.arrivals.turnWait / requestCount
	g.statistics.Stages.ObserveMany(&stages, uint64(requestCount))
	// StagePackWait is left out, because the pacing of packs causes it at any load.
	latency := max(g.now-group.firstSendTime, 0) + delays.Input + delays.Output
	latency = max(latency-g.scheduler.window.discountSync(primary.Sync), 0)
	g.scheduler.window.isExclusive = g.uplink.isExclusive.Load()
	g.scheduler.window.drainIfDue(g.now, g.uplink.loggedTime.Load())
	roundFraction := float64(len(group.routes)) / float64(unansweredCount)
	g.scheduler.lightLimiter.observeTiming(g.now, primary, roundFraction)
	g.scheduler.window.observeLightFraction(float64(group.arrivals.lightCount)/float64(requestCount), roundFraction)
	g.scheduler.window.observeLatency(g.now, group.openTime, latency, roundFraction)
}
