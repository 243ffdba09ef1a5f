package gateway

import (
	"cmp"
	"math"
	"time"
)

// The bounds of costWindow.size, and its control (journal/2340-fair-scheduler.md).
const (
	minWindowCost  = 4096
	idleWindowCost = 72_000
	maxWindowCost  = 1 << 26

	// The target of the queueing delay is minTargetDelay, half of the base latency, and up to extraTargetDelay, which
	// falls with the square root of the size.
	// All cores of all gateways see the primary's queue, so they converge to the same size.
	minTargetDelay   = 3 * time.Millisecond
	extraTargetDelay = 12 * time.Millisecond
	// exclusiveTargetDelay is added while a queue delays only those who cause it. Their batches are then larger.
	exclusiveTargetDelay = 80 * time.Millisecond
	// syncDelayDivisor reduces the delay of the replicas' disks and links, which mostly varies without any overload.
	syncDelayDivisor = 4
	// A queue gains the busy connections throughput and costs the light ones latency. So the target halves, and the
	// sync delay counts double, as light connections come to send fullLightFraction of the requests
	// (journal/3080-shorter-queue-in-a-flood.md).
	fullLightFraction = 0.1

	// windowGain is the part of the relative latency error that is corrected per round trip.
	windowGain = 0.35
	// After baseResetRoundCount slow round trips at minWindowCost, the window is evidently not their cause.
	baseResetRoundCount = 4
	// confirmationDivisor gives the part of an unconfirmed base latency that each drain confirms.
	confirmationDivisor = 4
	maxDrainDuration    = 300 * time.Millisecond

	// minCostRate is the cost per second that the pipelining clients of a core get at any latency. Delays that vary
	// without an overload hold the window at minWindowCost, which then admits only a few requests per long round trip.
	minCostRate = 250_000

	// minLightWindowCost applies once per localRoundTrip of latency, up to maxDistanceFactor times.
	localRoundTrip    = 4 * time.Millisecond
	maxDistanceFactor = 8
	// It applies at least slowSyncFactor times while commits take minSlowSync. The limit would otherwise add a queue to
	// the delay of a slow primary (journal/5180-faults-at-the-peak.md).
	minSlowSync    = maxDistanceFactor * localRoundTrip
	slowSyncFactor = 2
)

// costWindow is the cost that a credential of the default weight may have in flight on one core. It is a delay-based
// congestion window, so an overload queues in the scheduler, and not in the primary or in a shared socket.
type costWindow struct {
	size        int64
	isExclusive bool // See wire.GatewayStatus.
	// distanceFactor is minLatency, the lowest of all samples, in units of localRoundTrip.
	distanceFactor int64
	minLatency     time.Duration
	// minSync and lastSync are the lowest and the last wire.PackTiming.Sync.
	minSync, lastSync time.Duration
	// meanLatency is the moving average over about one round trip.
	meanLatency time.Duration
	// lightFraction is the part of the requests that are not in laneBulk, also as a moving average.
	lightFraction float64
	// useTime is when a lane has last filled half of its limit.
	useTime time.Duration
	// hasQueue says that the last sample, at sampleTime, had a queueing delay in a used window.
	hasQueue   bool
	sampleTime time.Duration
	// baseLatency estimates the latency without queueing. Its part above confirmedBaseLatency may be a queue.
	baseLatency, confirmedBaseLatency time.Duration
	// slowRoundCount consecutive round trips at minWindowCost took at least minSlowLatency, and more than their target.
	slowRoundCount float64
	minSlowLatency time.Duration
	drainEndTime   time.Duration
	isDraining     bool
	loggedSecond   int64
}

func newCostWindow() costWindow {
	return costWindow{
		size: idleWindowCost, distanceFactor: 1,
		minLatency: time.Hour, baseLatency: time.Hour, confirmedBaseLatency: time.Hour,
	}
}

func (w *costWindow) getSize() int64 {
	if w.isDraining {
		return w.size / 3
	}
	return w.size
}

// getMinLightCost returns the least limit of a light lane.
func (w *costWindow) getMinLightCost() int64 {
	if w.lastSync >= minSlowSync {
		return minLightWindowCost * max(w.distanceFactor, slowSyncFactor)
	}
	return minLightWindowCost * w.distanceFactor
}

// getMinRateCost returns the cost in flight that sustains minCostRate.
func (w *costWindow) getMinRateCost() int64 {
	return min(int64(w.meanLatency/(time.Second/minCostRate)), idleWindowCost)
}

// observeLightFraction takes that of requests which are roundFraction of those in flight.
func (w *costWindow) observeLightFraction(fraction, roundFraction float64) {
	w.lightFraction += windowGain * min(roundFraction, 1) * (fraction - w.lightFraction)
}

// getDelayWeight returns a factor from 1 to 2. See fullLightFraction.
func (w *costWindow) getDelayWeight() float64 { return 1 + min(w.lightFraction/fullLightFraction, 1) }

// discountSync returns the part of a pack's wire.PackTiming.Sync that does not count as latency.
func (w *costWindow) discountSync(sync time.Duration) time.Duration {
	if sync == 0 { // The pack has no timing.
		return 0
	}
	w.minSync, w.lastSync = min(cmp.Or(w.minSync, sync), sync), sync
	excess := sync - w.minSync
	return excess - time.Duration(float64(excess)*w.getDelayWeight()/syncDelayDivisor)
}

// observeLatency takes the latency of requests that were admitted at admissionTime. They are roundFraction of those
// in flight, so the samples of one round trip have a total weight of 1.
func (w *costWindow) observeLatency(now, admissionTime, latency time.Duration, roundFraction float64) {
	w.baseLatency, w.confirmedBaseLatency = min(w.baseLatency, latency), min(w.confirmedBaseLatency, latency)
	w.meanLatency += time.Duration(min(roundFraction, 1) * float64(latency-w.meanLatency))
	if latency < w.minLatency {
		w.minLatency, w.distanceFactor = latency, min(int64(latency/localRoundTrip)+1, maxDistanceFactor)
	}
	if w.sampleTime = now; admissionTime < w.drainEndTime {
		return
	}
	queueTarget := float64(minTargetDelay) + float64(extraTargetDelay)*math.Sqrt(minWindowCost/float64(w.size))
	targetDelay := w.baseLatency/2 + time.Duration(queueTarget/w.getDelayWeight())
	if w.isExclusive {
		targetDelay += exclusiveTargetDelay
	}
	delay, isUsed := latency-w.baseLatency, w.useTime >= admissionTime
	relativeError := 2 * float64(targetDelay-delay) / float64(w.baseLatency+targetDelay+latency)
	if w.isExclusive && delay < targetDelay/2 {
		relativeError = 1 / windowGain // The size at least doubles per round trip, as in a slow start.
	} else if delay < targetDelay/4 {
		relativeError = max(relativeError, 1) // A long round trip would make the growth slow.
	}
	size := int64(float64(w.size) * (1 + windowGain*roundFraction*relativeError))
	if !isUsed {
		size = min(size, max(w.size, idleWindowCost))
	}
	w.size = min(max(size, minWindowCost), maxWindowCost)
	w.hasQueue = isUsed && delay > targetDelay/2
	if delay <= targetDelay || w.size > minWindowCost {
		w.slowRoundCount, w.minSlowLatency = 0, time.Hour
		return
	}
	w.slowRoundCount, w.minSlowLatency = w.slowRoundCount+roundFraction, min(w.minSlowLatency, latency)
	if w.slowRoundCount >= baseResetRoundCount {
		w.baseLatency = w.minSlowLatency
	}
}

// drainIfDue briefly shrinks the window at each second of loggedTime if baseLatency may include a queue. All gateways
// learn of that second together, so the primary's queue empties, and each of them sees the true base latency.
func (w *costWindow) drainIfDue(now time.Duration, loggedTime int64) {
	w.isDraining = now < w.drainEndTime
	second := loggedTime / int64(time.Second)
	if second == w.loggedSecond {
		return
	}
	w.loggedSecond = second
	unconfirmedLatency := w.baseLatency - w.confirmedBaseLatency
	w.confirmedBaseLatency += unconfirmedLatency / confirmationDivisor
	if !w.isExclusive && (unconfirmedLatency > minTargetDelay || w.hasQueue && w.baseLatency > minTargetDelay) {
		w.drainEndTime, w.isDraining = now+min(3*w.baseLatency, maxDrainDuration), true
	}
}

// resetIfIdle discards a size that no recent latency confirms. The core has no unanswered request.
func (w *costWindow) resetIfIdle(now time.Duration) {
	if now-w.sampleTime > time.Second {
		w.size, w.isDraining = idleWindowCost, false
	}
}
