// Package measure computes the metrics of a benchmark run: those of the clients from the history,
// and those of the servers from periodic samples.
package measure

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// Aggregator feeds the chunks of a history to a set of windows. It is safe for concurrent use.
type Aggregator struct {
	mutex sync.Mutex
	// groupIndexes is indexed by client.
	groupIndexes    []uint8
	normalGroupMask uint64
	windows         []*Window
	watermarks      *history.Watermarks
	watermark       time.Duration
	// recent holds the requests of the normal groups that were added since the last TakeProgress.
	recent        *latencyDistribution
	fallbackCount int
}

// NewAggregator returns an aggregator without windows.
func NewAggregator(clients *workload.Clients, streamCount int) *Aggregator {
	aggregator := &Aggregator{watermarks: history.NewWatermarks(streamCount), recent: newLatencyDistribution(2)}
	boundaries := clients.GetGroupBoundaries()
	for index, group := range clients.Groups {
		aggregator.groupIndexes = append(aggregator.groupIndexes,
			slices.Repeat([]uint8{uint8(index)}, boundaries[index+1]-boundaries[index])...)
		if group.Behavior == workload.BehaviorNormal {
			aggregator.normalGroupMask |= 1 << index
		}
	}
	return aggregator
}

// NormalGroups selects every group whose behavior is normal.
const NormalGroups = -1

// Interval is the time from Start up to End.
type Interval struct{ Start, End time.Duration }

// AddWindow starts to measure one group, or NormalGroups, in interval. A bound of it may be Unset and
// set later, as long as that happens before it has passed. load is when requests are scheduled.
func (aggregator *Aggregator) AddWindow(interval, load Interval, groupIndex int) *Window {
	return aggregator.AddOperationWindow(interval, load, groupIndex, 0)
}

// AddOperationWindow is AddWindow for the requests of one operation, or of all if operation is 0. A dropped request
// that has no operation yet counts toward each.
func (aggregator *Aggregator) AddOperationWindow(
	interval, load Interval, groupIndex int, operation reservation.Operation,
) *Window {
	window := &Window{
		start: interval.Start, end: interval.End, groupMask: aggregator.normalGroupMask,
		newWriteStart: interval.Start, previousWriteTime: load.Start, nextWriteTime: load.End,
		latency: newLatencyDistribution(3), lag: newLatencyDistribution(2), feedLag: newLatencyDistribution(2),
		sliding: newSlidingLatency(), readLatency: newLatencyDistribution(2), readWait: newLatencyDistribution(2),
		operation: operation,
	}
	if groupIndex != NormalGroups {
		window.groupMask = 1 << groupIndex
	}
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	aggregator.windows = append(aggregator.windows, window)
	return window
}

// Bound names a time of a window that can be Unset.
type Bound int

// The bounds. BoundNewWriteStart is Unset if BoundStart was.
const (
	BoundStart Bound = iota
	BoundNewWriteStart
	BoundEnd
)

// SetBound sets a bound of window to the result of readClock, which it calls while no chunk is added.
func (aggregator *Aggregator) SetBound(window *Window, bound Bound, readClock func() time.Duration) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	*[]*time.Duration{&window.start, &window.newWriteStart, &window.end}[bound] = readClock()
}

// AddFeedLags adds the delays with which consumers received changes to every window.
func (aggregator *Aggregator) AddFeedLags(lags []history.FeedLag) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	for _, lag := range lags {
		if lag.Client >= history.ClientFinalRead {
			continue
		}
		groupBit := uint64(1) << aggregator.groupIndexes[lag.Client]
		for _, window := range aggregator.windows {
			if window.selectsRequest(groupBit, lag.Operation) && window.contains(lag.Scheduled) {
				window.feedLag.addFinite(lag.Duration)
			}
		}
	}
}

// AddExecutions adds executed requests to every window, whatever its group and operation.
func (aggregator *Aggregator) AddExecutions(executions []history.Executions) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	for _, window := range aggregator.windows {
		for _, counts := range executions {
			if total := &window.executions; window.contains(counts.Time) {
				total.RequestCount += counts.RequestCount
				total.EventCount += counts.EventCount
				total.LateCount += counts.LateCount
				total.UnrecordedEventCount += counts.UnrecordedEventCount
			}
		}
	}
}

// AddChunk adds the next chunk of a stream to every window.
func (aggregator *Aggregator) AddChunk(chunk *history.Chunk) {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	for request, events := range chunk.IterateRequests() {
		if request.Client < history.ClientFinalRead && events[0].Flags&history.EventAbandoned == 0 {
			aggregator.addRequest(request, events)
		}
	}
	for index := range chunk.Incidents {
		incident := &chunk.Incidents[index]
		groupBit := uint64(1) << aggregator.groupIndexes[incident.Client]
		for _, window := range aggregator.windows {
			if incident.IsOfReader() {
				window.addRead(incident)
			} else if window.groupMask&groupBit != 0 {
				window.addIncident(incident)
			}
		}
		if incident.Kind == history.IncidentFallback {
			aggregator.fallbackCount++
		}
		if incident.Kind == history.IncidentDropped && aggregator.normalGroupMask&groupBit != 0 {
			aggregator.recent.infiniteCount++
		}
	}
	watermark := aggregator.watermarks.Advance(chunk.StreamIndex, chunk.Watermark)
	if watermark > aggregator.watermark {
		aggregator.watermark = watermark
		for _, window := range aggregator.windows {
			window.advanceWatermark(watermark)
		}
	}
}

func (aggregator *Aggregator) addRequest(request *history.Request, events []history.Event) {
	if slices.ContainsFunc(events, history.Event.IsRefused) {
		refused := *request // The checker reads the original.
		refused.Outcome = history.OutcomeNotApplied
		request = &refused
	}
	var validHoldCount, successfulHoldCount int64
	if request.GetSeatOperation() == reservation.OperationHold {
		for index := range events {
			if events[index].Flags&(history.EventInvalid|history.EventRedelivered) == 0 {
				validHoldCount++
				if events[index].Status == reservation.StatusOK || events[index].IsRepetition() {
					successfulHoldCount++
				}
			}
		}
	}
	groupBit := uint64(1) << aggregator.groupIndexes[request.Client]
	for _, window := range aggregator.windows {
		if window.selectsRequest(groupBit, request.Operation) {
			window.addRequest(request, validHoldCount, successfulHoldCount)
		}
	}
	switch {
	case aggregator.normalGroupMask&groupBit == 0:
	case request.Outcome == history.OutcomeAcknowledged:
		aggregator.recent.addFinite(request.Completed - request.Scheduled)
	default:
		aggregator.recent.infiniteCount++
	}
}

// GetFallbackCount returns how often a client has moved from UDP to TCP, also before the first window.
func (aggregator *Aggregator) GetFallbackCount() int {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	return aggregator.fallbackCount
}

// Progress describes the requests that were recently recorded.
type Progress struct {
	AcknowledgedCount, UnacknowledgedCount int64
	// P50Ms and P99Ms cover the acknowledged requests. They are NaN if there are none.
	P50Ms, P99Ms float64
}

// TakeProgress describes the requests of the normal groups that were added since the previous call.
func (aggregator *Aggregator) TakeProgress() Progress {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	recent := aggregator.recent
	progress := Progress{AcknowledgedCount: recent.finite.TotalCount(), UnacknowledgedCount: recent.infiniteCount}
	recent.infiniteCount = 0
	progress.P50Ms, progress.P99Ms = recent.getQuantileMs(0.5), recent.getQuantileMs(0.99)
	recent.reset()
	return progress
}

// TimelinePoint describes one second of a window.
type TimelinePoint struct {
	TimeS float64 `json:"time_s"`
	// ScheduledCount and the latencies select by scheduled time, AcknowledgedCount by arrival time.
	ScheduledCount    int64 `json:"scheduled_count"`
	AcknowledgedCount int64 `json:"acknowledged_count"`
	LatencyP50Ms      Value `json:"latency_p50_ms"`
	LatencyP99Ms      Value `json:"latency_p99_ms"`
	LatencyMaxMs      Value `json:"latency_max_ms"`
	// SchedulingLagMaxMs is the generator's own part of a spike.
	SchedulingLagMaxMs Value `json:"scheduling_lag_max_ms"`
}

// PercentilePoint is one point of a latency distribution.
type PercentilePoint struct {
	Percentile float64 `json:"percentile"`
	LatencyMs  Value   `json:"latency_ms"`
}

// Summary is the result of a window.
type Summary struct {
	Start, End  time.Duration
	Metrics     Metrics
	Timeline    []TimelinePoint
	Percentiles []PercentilePoint
	// Stalls lists the longest stalls, the longest first.
	Stalls []Stall
}

// CloseWindow stops measuring a window, all of whose requests must have been added, and returns its
// result. It may be called again for the same window.
func (aggregator *Aggregator) CloseWindow(window *Window) Summary {
	aggregator.mutex.Lock()
	defer aggregator.mutex.Unlock()
	aggregator.windows = slices.DeleteFunc(aggregator.windows, func(other *Window) bool { return other == window })
	window.advanceWatermark(history.EndOfStream)
	if window.end == Unset || window.end <= window.start {
		return Summary{Metrics: Metrics{}}
	}
	summary := Summary{Start: window.start, End: window.end, Metrics: window.computeMetrics(),
		Stalls: window.getLongestStalls()}
	summary.Metrics.Set(workload.MetricStallMs, summary.Stalls[0].DurationMs)
	for index, second := range window.sliding.seconds {
		summary.Timeline = append(summary.Timeline, TimelinePoint{
			TimeS: float64(index), ScheduledCount: second.ScheduledCount,
			AcknowledgedCount: int64(window.sumAcknowledgements(index*rateBucketsPerSecond,
				(index+1)*rateBucketsPerSecond)),
			LatencyP50Ms: Value(second.P50Ms), LatencyP99Ms: Value(second.P99Ms),
			LatencyMaxMs: Value(second.MaxMs),
		})
		if index < len(window.maxLags) {
			summary.Timeline[index].SchedulingLagMaxMs = Value(window.maxLags[index]) / 1000
		}
	}
	// Four points per decade of the tail, for as long as the tail has a request.
	for step := 0.0; math.Pow(10, step/4) <= float64(window.latency.getCount()); step++ {
		quantile := 1 - math.Pow(10, -step/4)
		summary.Percentiles = append(summary.Percentiles,
			PercentilePoint{100 * quantile, Value(window.latency.getQuantileMs(quantile))})
	}
	return summary
}
