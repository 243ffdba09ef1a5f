package measure

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// Unset is the start or the end of a window that depends on a fault that has not happened yet.
const Unset = time.Duration(math.MaxInt64)

const (
	// rateBucketDuration is the step of the one-second windows of min_acknowledged_per_s.
	rateBucketDuration   = 10 * time.Millisecond
	rateBucketsPerSecond = int(time.Second / rateBucketDuration)
	// stallResolution is the precision of stall_ms.
	stallResolution = 100 * time.Microsecond
)

// Window accumulates the requests of some groups over one interval. The Aggregator guards it.
type Window struct {
	start, end time.Duration
	groupMask  uint64
	// operation is 0 for all operations.
	operation reservation.Operation
	// newWriteStart is the first send time that new_write_acknowledgement_count includes.
	newWriteStart time.Duration
	// previousWriteTime and nextWriteTime are the write acknowledgements that are nearest to the window
	// on either side, or the bounds of the load. A stall that overlaps the window counts up to them.
	previousWriteTime, nextWriteTime time.Duration

	// These select requests by scheduled time.
	latency, lag, feedLag, readLatency *latencyDistribution
	// readWait lacks the reads that found an idle connection.
	readWait                            *latencyDistribution
	sliding                             *slidingLatency
	validHoldCount, successfulHoldCount int64
	scheduledClients, servedClients     bitSet
	// maxLags has the highest scheduling lag of each second, in microseconds.
	maxLags []uint32

	// These select by the time at which the client observed them.
	acknowledgementCounts []uint32
	writeTicks            bitSet
	newWriteCount         int64
	forcedDisconnectCount int64
	lostSessionCount      int64
	extraCopyCount        int64
	executions            history.Executions
}

type bitSet []uint64

func (set *bitSet) add(index int) {
	for index/64 >= len(*set) {
		*set = append(*set, 0)
	}
	(*set)[index/64] |= 1 << (index % 64)
}

func (set bitSet) getCount() int {
	count := 0
	for _, word := range set {
		count += bits.OnesCount64(word)
	}
	return count
}

// Stall is an interval in which no write was acknowledged.
type Stall struct {
	// StartS is the time since the start of the window. It is negative if the stall began earlier.
	StartS     float64 `json:"start_s"`
	DurationMs float64 `json:"duration_ms"`
}

// getLongestStalls returns at least one stall, the longest first.
func (window *Window) getLongestStalls() []Stall {
	const maxStallCount = 10
	var stalls []Stall
	previousTick := int(min(window.previousWriteTime-window.start, 0) / stallResolution)
	addTick := func(tick int) {
		stall := Stall{(time.Duration(previousTick) * stallResolution).Seconds(),
			float64((time.Duration(tick-previousTick) * stallResolution).Microseconds()) / 1000}
		previousTick = tick
		if len(stalls) < maxStallCount || stall.DurationMs > stalls[maxStallCount-1].DurationMs {
			stalls = append(stalls[:min(len(stalls), maxStallCount-1)], stall)
			slices.SortStableFunc(stalls, func(a, b Stall) int { return cmp.Compare(b.DurationMs, a.DurationMs) })
		}
	}
	for wordIndex, word := range window.writeTicks {
		for ; word != 0; word &= word - 1 {
			addTick(wordIndex*64 + bits.TrailingZeros64(word))
		}
	}
	addTick(int((max(window.nextWriteTime, window.end) - window.start) / stallResolution))
	return stalls
}

func (window *Window) selectsRequest(groupBit uint64, operation reservation.Operation) bool {
	return window.groupMask&groupBit != 0 && (window.operation == 0 || window.operation == operation.GetSeatOperation())
}

func (window *Window) contains(instant time.Duration) bool {
	return instant >= window.start && instant < window.end
}

func (window *Window) addUnacknowledged(client uint32, scheduled time.Duration) {
	if window.contains(scheduled) {
		window.scheduledClients.add(int(client))
		window.latency.infiniteCount++
		window.sliding.getSlot(scheduled-window.start).infiniteCount++
	}
}

// addWriteTime records the time of a write acknowledgement, which may be outside the window.
func (window *Window) addWriteTime(instant time.Duration) {
	switch {
	case instant < window.start:
		window.previousWriteTime = max(window.previousWriteTime, instant)
	case instant >= window.end:
		window.nextWriteTime = min(window.nextWriteTime, instant)
	default:
		window.writeTicks.add(int((instant - window.start) / stallResolution))
	}
}

func (window *Window) addRequest(request *history.Request, validHoldCount, successfulHoldCount int64) {
	isWrite := !request.Operation.IsReadOnly()
	if isWrite && request.Outcome == history.OutcomeAcknowledged {
		window.addWriteTime(request.Completed)
	}
	isScheduledInside := window.contains(request.Scheduled)
	if isScheduledInside {
		window.lag.addFinite(time.Duration(request.LagMicroseconds) * time.Microsecond)
		second := int((request.Scheduled - window.start) / time.Second)
		for second >= len(window.maxLags) {
			window.maxLags = append(window.maxLags, 0)
		}
		window.maxLags[second] = max(window.maxLags[second], request.LagMicroseconds)
	}
	if request.Outcome != history.OutcomeAcknowledged {
		window.addUnacknowledged(request.Client, request.Scheduled)
		return
	}
	if isScheduledInside {
		window.scheduledClients.add(int(request.Client))
		window.servedClients.add(int(request.Client))
		window.latency.addFinite(request.Completed - request.Scheduled)
		window.sliding.getSlot(request.Scheduled - window.start).addFinite(request.Completed - request.Scheduled)
		window.validHoldCount += validHoldCount
		window.successfulHoldCount += successfulHoldCount
	}
	if !window.contains(request.Completed) {
		return
	}
	offset := request.Completed - window.start
	for int(offset/rateBucketDuration) >= len(window.acknowledgementCounts) {
		window.acknowledgementCounts = append(window.acknowledgementCounts, 0)
	}
	window.acknowledgementCounts[offset/rateBucketDuration]++
	if isWrite && request.Sent >= window.newWriteStart {
		window.newWriteCount++
	}
}

func (window *Window) addIncident(incident *history.Incident) {
	switch {
	case incident.Kind == history.IncidentDropped:
		if operation := incident.GetOperation(); operation == 0 || window.selectsRequest(window.groupMask, operation) {
			window.addUnacknowledged(incident.Client, incident.Time)
		}
	case !window.contains(incident.Time):
	case incident.Kind == history.IncidentForcedDisconnect:
		window.forcedDisconnectCount++
	case incident.Kind == history.IncidentSessionLost:
		window.lostSessionCount++
	case incident.Kind == history.IncidentExtraCopy:
		window.extraCopyCount++
	}
}

func (window *Window) addRead(incident *history.Incident) {
	switch {
	case !window.contains(incident.Time):
	case incident.Kind == history.IncidentRead:
		window.readLatency.addFinite(incident.GetReadLatency())
	case incident.Kind == history.IncidentFailedRead:
		window.readLatency.infiniteCount++
	case incident.Kind == history.IncidentReadWait:
		window.readWait.addFinite(incident.GetReadLatency())
	}
}

// getLagP99Ms returns the p99 of the requests' lag, or of the reads' wait for a connection if that is higher.
func (window *Window) getLagP99Ms() float64 {
	lagMs := window.lag.getQuantileMs(0.99)
	tailFraction := 0.01 * float64(window.readLatency.getCount()) / float64(window.readWait.getCount())
	if tailFraction < 1 {
		return max(lagMs, window.readWait.getQuantileMs(1-tailFraction))
	}
	return lagMs
}

// advanceWatermark completes the slots before watermark.
func (window *Window) advanceWatermark(watermark time.Duration) {
	switch {
	case watermark <= window.start || window.end <= window.start:
	case watermark < window.end:
		window.sliding.completeSlots(int((watermark-window.start)/slotDuration), false)
	case window.end != Unset:
		window.sliding.completeSlots(int((window.end-window.start+slotDuration-1)/slotDuration), true)
	}
}

// sumAcknowledgements returns the acknowledgements in the buckets from first up to end.
func (window *Window) sumAcknowledgements(first, end int) float64 {
	sum := 0.0
	counts := window.acknowledgementCounts
	for _, count := range counts[min(first, len(counts)):min(end, len(counts))] {
		sum += float64(count)
	}
	return sum
}

// getMinimumRate returns the fewest acknowledgements in a whole second, or NaN if there is none.
func (window *Window) getMinimumRate() float64 {
	minimum := math.NaN()
	for first := 0; first+rateBucketsPerSecond <= int((window.end-window.start)/rateBucketDuration); first++ {
		if sum := window.sumAcknowledgements(first, first+rateBucketsPerSecond); first == 0 || sum < minimum {
			minimum = sum
		}
	}
	return minimum
}

// getLateExecutionFraction assumes that the requests without a recorded result have as many events as the others.
func (window *Window) getLateExecutionFraction() float64 {
	counts := window.executions
	unrecordedCount := float64(counts.UnrecordedEventCount) * float64(counts.RequestCount) / float64(counts.EventCount)
	return (float64(counts.LateCount) + unrecordedCount) / (float64(counts.RequestCount) + unrecordedCount)
}

// Metrics that the report adds to those that a criterion can bound.
const (
	MetricScheduledCount   workload.Metric = "scheduled_count"
	MetricLostSessionCount workload.Metric = "lost_session_count"
	MetricReadCount        workload.Metric = "read_count"
	// MetricAcknowledgementCount counts the acknowledgements that were received in the window.
	MetricAcknowledgementCount workload.Metric = "acknowledgement_count"
)

func (window *Window) computeMetrics() Metrics {
	metrics := Metrics{}
	duration := window.end - window.start
	scheduledCount := float64(window.latency.getCount())
	acknowledgementCount := window.sumAcknowledgements(0, len(window.acknowledgementCounts))
	minimumRate := window.getMinimumRate()
	if duration < time.Second {
		minimumRate = acknowledgementCount / duration.Seconds()
	}
	metrics.Set(workload.MetricLatencyP50Ms, window.latency.getQuantileMs(0.5))
	metrics.Set(workload.MetricLatencyP99Ms, window.latency.getQuantileMs(0.99))
	metrics.Set(workload.MetricLatencyP999Ms, window.latency.getQuantileMs(0.999))
	metrics.Set(workload.MetricLatencyMaxMs, window.latency.getQuantileMs(1))
	metrics.Set(workload.MetricWorstSecondP99Ms, window.sliding.worstP99Ms)
	metrics.Set(workload.MetricSchedulingLagP99Ms, window.getLagP99Ms())
	metrics.Set(workload.MetricFeedLagP99Ms, window.feedLag.getQuantileMs(0.99))
	metrics.Set(workload.MetricExtraRequestFraction, float64(window.extraCopyCount)/scheduledCount)
	metrics.Set(workload.MetricAcknowledgedPerS, acknowledgementCount/duration.Seconds())
	metrics.Set(workload.MetricMinAcknowledgedPerS, minimumRate)
	metrics.Set(workload.MetricAcknowledgedFraction, float64(window.latency.finite.TotalCount())/scheduledCount)
	metrics.Set(workload.MetricNewWriteAcknowledgementCount, float64(window.newWriteCount))
	scheduledClientCount := window.scheduledClients.getCount()
	metrics.Set(workload.MetricUnservedClientFraction,
		float64(scheduledClientCount-window.servedClients.getCount())/float64(scheduledClientCount))
	metrics.Set(workload.MetricForcedDisconnectCount, float64(window.forcedDisconnectCount))
	metrics.Set(workload.MetricHoldSuccessFraction, float64(window.successfulHoldCount)/float64(window.validHoldCount))
	metrics.Set(workload.MetricLateExecutionFraction, window.getLateExecutionFraction())
	if readCount := window.readLatency.getCount(); readCount > 0 {
		metrics.Set(MetricReadCount, float64(readCount))
		metrics.Set(workload.MetricReadLatencyP99Ms, window.readLatency.getQuantileMs(0.99))
	}
	metrics.Set(MetricScheduledCount, scheduledCount)
	metrics.Set(MetricAcknowledgementCount, acknowledgementCount)
	metrics.Set(MetricLostSessionCount, float64(window.lostSessionCount))
	return metrics
}
