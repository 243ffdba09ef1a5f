package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/metrics"
	"github.com/palomar-seats/packlog/internal/wire"
)

// stageRecorder attributes the latency of each pack to stages.
type stageRecorder struct {
	// getDelays is nil unless the driver measures its delays.
	getDelays func() metrics.LoopDelays
	// primaryTiming belongs to the next result.
	primaryTiming wire.PackTiming
	// arrivals describes the open pack.
	arrivals packArrivals
}

// packArrivals describes how the requests of a pack have reached the gateway.
type packArrivals struct {
	// socketWait is the sum of their waits in the sockets, and offset that of their times after openTime.
	socketWait, offset time.Duration
	cpuWaitAtOpen      time.Duration
}

// SetDelaySource gives the gateway the delays of the event loop that drives it.
func (g *Gateway) SetDelaySource(getDelays func() metrics.LoopDelays) {
	g.packer.stages.getDelays = getDelays
}

func (r *stageRecorder) readDelays() metrics.LoopDelays {
	if r.getDelays == nil {
		return metrics.LoopDelays{}
	}
	return r.getDelays()
}

// observeArrival follows the addition of a batch to the open pack.
func (g *Gateway) observeArrival() {
	p := &g.packer
	delays := p.stages.readDelays()
	if len(p.routes) == 1 {
		p.stages.arrivals = packArrivals{cpuWaitAtOpen: delays.CPUWait}
	}
	p.stages.arrivals.socketWait += delays.Input / 2 // Arrivals are spread over the bound.
	p.stages.arrivals.offset += g.now - p.openTime
}

// observeResult records the mean request of the answered pack once for each of its requests.
func (g *Gateway) observeResult(answered *pack) {
	g.peakLatency.observeLatency(g.now, g.now-answered.openTime)
	recorder := &g.packer.stages
	primary, delays, requestCount := recorder.primaryTiming, recorder.readDelays(), time.Duration(len(answered.routes))
	g.statistics.Stages.ObserveMany(&metrics.StageDurations{
		metrics.StageSocket:      answered.arrivals.socketWait / requestCount,
		metrics.StagePackWait:    answered.firstSendTime - answered.openTime - answered.arrivals.offset/requestCount,
		metrics.StageLink:        max(g.now-answered.firstSendTime-primary.GetTotal(), 0),
		metrics.StagePrepareWait: primary.PrepareWait,
		metrics.StageSync:        primary.Sync,
		metrics.StageExecution:   primary.Execution,
		metrics.StageReply:       delays.Output / 2,
		metrics.StageCPUWait:     delays.CPUWait - answered.arrivals.cpuWaitAtOpen + primary.CPUWait,
	}, uint64(requestCount))
}
