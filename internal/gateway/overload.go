package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
)

const (
	// A core is congested while it has waiters and a turn of the last second had waited for minCongestionWait, or while
	// its loop is minCongestionLoopDelay behind.
	minCongestionWait      = 10 * time.Millisecond
	minCongestionLoopDelay = 100 * time.Millisecond
	// minOverloadDuration is the congestion after which a core reports an overload. Time without congestion counts
	// against it recoveryFactor times.
	minOverloadDuration = 2 * time.Second
	recoveryFactor      = 2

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
	congestionEndTime  time.Duration
	congestionDuration time.Duration
	updateTime         time.Duration
	// handlerCongestionEndTime follows HTTP requests whose mean wait for their handler was minCongestionWait.
	handlerCongestionEndTime time.Duration
}

func (d *overloadDetector) observeWait(now, wait time.Duration) {
	if wait >= minCongestionWait {
		d.congestionEndTime = now + time.Second
	}
}

func (g *Gateway) detectOverload() {
	d, delays := &g.overload, g.readDelays()
	change := min(g.now-d.updateTime, minOverloadDuration/4)
	if g.index == 0 && takeSignal(&g.uplink.handlers.hasLongWait) {
		d.handlerCongestionEndTime = g.now + 2*usageInterval
	}
	isCongested := g.scheduler.waiterCount > 0 && g.now < d.congestionEndTime || g.now < d.handlerCongestionEndTime ||
		delays.Input >= minCongestionLoopDelay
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
