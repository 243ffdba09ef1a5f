package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// A core is congested while it has waiters and a turn of the last second had waited for minCongestionWait, or while
	// its loop is minCongestionLoopDelay behind.
	minCongestionWait      = 10 * time.Millisecond
	minCongestionLoopDelay = 100 * time.Millisecond
	// Clients with congestion windows keep both delays short, and refuse their calls themselves. So a core is also
	// congested for throttlingTimeout after it has reduced minThrottleCount windows within one maintenance interval.
	minThrottleCount  = 20
	throttlingTimeout = 250 * time.Millisecond
	// minOverloadDuration is the congestion after which a core reports an overload. Time without congestion counts
	// against it recoveryFactor times.
	minOverloadDuration = 2 * time.Second
	recoveryFactor      = 2

	// minStallDuration without a result is a stall of the cluster, and not an overload.
	minStallDuration = 500 * time.Millisecond

	// slowRequestLatency is the latency from which a request is reported, at most once per slowRequestInterval.
	slowRequestLatency  = 500 * time.Millisecond
	slowRequestInterval = 5 * time.Second
)

// SlowRequest describes a request that took at least 500 ms.
type SlowRequest struct {
	Credential string
	IsHTTP     bool
	RequestID  string
	Cost       int32
	Latency    time.Duration
	// TurnWait, which precedes Stages, is the wait for a turn in the credential's share.
	TurnWait time.Duration
	Stages   metrics.StageDurations
}

type overloadDetector struct {
	stallEndTime        time.Duration
	congestionStartTime time.Duration
	congestionEndTime   time.Duration
	congestionDuration  time.Duration
	updateTime          time.Duration
	// handlerCongestionEndTime follows HTTP requests whose mean wait for their handler was minCongestionWait.
	handlerCongestionEndTime time.Duration
	throttleCount            int
	throttlingEndTime        time.Duration
}

func (d *overloadDetector) observeWait(now, wait time.Duration) {
	if wait < minCongestionWait {
		return
	}
	if now >= d.congestionEndTime {
		d.congestionStartTime = now
	}
	d.congestionEndTime = now + time.Second
}

// measureStandingLoopDelay ignores one pause of the thread, which smaller windows would not have prevented.
func (g *Gateway) measureStandingLoopDelay() {
	delays := g.readDelays()
	switch delay := delays.Input + delays.Output; {
	case delay < minCongestionWait:
		g.loopDelay, g.loopQueueStartTime = 0, 0
	case g.loopQueueStartTime == 0:
		g.loopQueueStartTime = g.now
	case g.now-g.loopQueueStartTime >= minStandingDuration:
		g.loopDelay = delay
	}
}

func (g *Gateway) isStalled() bool {
	groups := g.unansweredGroups.GetItems()
	return g.now-g.lastResultTime >= minStallDuration && len(groups) > 0 &&
		g.now-groups[0].openTime >= minStallDuration
}

// holdIfStalled reports whether a request must wait for the next result. A packed one would be applied even if its
// caller gave up during the stall.
func (g *Gateway) holdIfStalled(priority wire.Priority) bool {
	isHeld := priority.IsSheddable() && g.isStalled()
	g.scheduler.awaitsResult = g.scheduler.awaitsResult || isHeld
	return isHeld
}

// observeProgress handles a result.
func (g *Gateway) observeProgress() {
	if g.isStalled() {
		g.overload.stallEndTime = g.now
	}
	g.lastResultTime, g.scheduler.awaitsResult = g.now, false
}

// shouldShed reports whether an overload refuses a request that has waited since arrivalTime. The time of a stall does
// not count, so requests wait through a failover.
func (g *Gateway) shouldShed(arrivalTime, timeout time.Duration, priority wire.Priority) bool {
	d := &g.overload
	startTime := max(arrivalTime, max(d.congestionStartTime, d.stallEndTime)+wire.GetSheddingDelay(timeout))
	return priority.IsSheddable() && g.now < d.congestionEndTime && g.now-g.lastResultTime < minStallDuration &&
		g.now-startTime >= priority.GetMaxWait(timeout)
}

// countDrop counts a request that leaves the queue unpacked. Unless it isRefused, its caller has given up.
func (g *Gateway) countDrop(share *share, isRefused bool) {
	if isRefused {
		g.statistics.RefusalCount++
		g.scheduler.countRefusal(share)
	} else {
		g.statistics.AbandonedCount++
	}
}

func (g *Gateway) detectOverload() {
	d, delays := &g.overload, g.readDelays()
	change := min(g.now-d.updateTime, minOverloadDuration/4)
	if g.index == 0 && takeSignal(&g.uplink.handlers.hasLongWait) {
		d.handlerCongestionEndTime = g.now + 2*usageInterval
	}
	if d.throttleCount >= minThrottleCount {
		d.throttlingEndTime = g.now + throttlingTimeout
	}
	d.throttleCount = 0
	isCongested := g.scheduler.waiterCount > 0 && g.now < d.congestionEndTime || g.now < d.handlerCongestionEndTime ||
		delays.Input >= minCongestionLoopDelay || g.now < d.throttlingEndTime
	if !isCongested {
		change *= -recoveryFactor
	}
	d.updateTime, d.congestionDuration = g.now, min(max(d.congestionDuration+change, 0), 2*minOverloadDuration)
	g.statistics.IsOverloaded = d.congestionDuration >= minOverloadDuration
}

// reportSlowRequest reports the request of an answered group that has waited longest, if that was slow.
func (g *Gateway) reportSlowRequest(group *batchGroup, stages *metrics.StageDurations) {
	arrivals := &group.arrivals
	latency := g.now - group.openTime + arrivals.maxTurnWait + stages[metrics.StageSocket] + stages[metrics.StageReply]
	if latency < slowRequestLatency || !arrivals.hasRequest || g.options.ReportSlowRequest == nil {
		return
	}
	nextTime := &g.uplink.nextSlowRequestTime
	if due := nextTime.Load(); int64(g.now) < due || !nextTime.CompareAndSwap(due, int64(g.now+slowRequestInterval)) {
		return
	}
	route := &group.routes[arrivals.slowestIndex]
	request := SlowRequest{
		IsHTTP: route.client == nil, Latency: latency, TurnWait: arrivals.maxTurnWait, Stages: *stages,
	}
	if request.IsHTTP {
		request.Credential, request.Cost = route.submission.share.usage.name, route.submission.charge.cost
		request.RequestID = route.submission.requestID
	} else {
		request.Credential, request.Cost = route.client.share.usage.name, route.charge.cost
	}
	g.options.ReportSlowRequest(request)
}
