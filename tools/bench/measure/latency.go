package measure

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxLatency is the highest finite value of a histogram. Higher ones are recorded as this.
const maxLatency = time.Hour

// latencyDistribution is a histogram of durations, some of which may be infinite.
type latencyDistribution struct {
	finite        *hdrhistogram.Histogram // microseconds
	infiniteCount int64
}

func newLatencyDistribution(significantDigitCount int) *latencyDistribution {
	return &latencyDistribution{finite: hdrhistogram.New(1, maxLatency.Microseconds(), significantDigitCount)}
}

func (distribution *latencyDistribution) addFinite(latency time.Duration) {
	// RecordValue fails only outside the histogram's range.
	_ = distribution.finite.RecordValue(min(max(latency, 0), maxLatency).Microseconds())
}

func (distribution *latencyDistribution) merge(other *latencyDistribution) {
	distribution.finite.Merge(other.finite)
	distribution.infiniteCount += other.infiniteCount
}

func (distribution *latencyDistribution) reset() {
	distribution.finite.Reset()
	distribution.infiniteCount = 0
}

func (distribution *latencyDistribution) getCount() int64 {
	return distribution.finite.TotalCount() + distribution.infiniteCount
}

// getQuantileMs returns the nearest-rank quantile in milliseconds, rounded up to the histogram's
// precision, or NaN if the distribution is empty.
func (distribution *latencyDistribution) getQuantileMs(quantile float64) float64 {
	const roundingTolerance = 1e-9
	if distribution.getCount() == 0 {
		return math.NaN()
	}
	rank := max(1, math.Ceil(quantile*float64(distribution.getCount())-roundingTolerance))
	finiteCount := float64(distribution.finite.TotalCount())
	if rank > finiteCount {
		return math.Inf(1)
	}
	return float64(distribution.finite.ValueAtPercentile(100*rank/finiteCount)) / 1000
}

// The one-second windows of worst_second_p99_ms slide in steps of one slot.
const (
	slotDuration   = 100 * time.Millisecond
	slotsPerSecond = int(time.Second / slotDuration)
)

// SecondSummary describes the requests that were scheduled in one second of a window.
type SecondSummary struct {
	ScheduledCount      int64
	P50Ms, P99Ms, MaxMs float64
}

// slidingLatency keeps a histogram for each slot that can still change or be part of a one-second
// window, so its memory does not grow with the length of the run.
type slidingLatency struct {
	// slots[0] is the slot at firstIndex. An entry is nil until it gets a request.
	slots      []*latencyDistribution
	firstIndex int
	spare      []*latencyDistribution
	merged     *latencyDistribution
	// worstP99Ms is NaN until a window with a request is complete.
	worstP99Ms float64
	seconds    []SecondSummary
}

func newSlidingLatency() *slidingLatency {
	return &slidingLatency{merged: newLatencyDistribution(2), worstP99Ms: math.NaN()}
}

// getSlot returns the histogram for a request scheduled at offset from the start of the window.
func (sliding *slidingLatency) getSlot(offset time.Duration) *latencyDistribution {
	index := max(0, int(offset/slotDuration)-sliding.firstIndex)
	for index >= len(sliding.slots) {
		sliding.slots = append(sliding.slots, nil)
	}
	if sliding.slots[index] == nil {
		if last := len(sliding.spare) - 1; last >= 0 {
			sliding.slots[index], sliding.spare = sliding.spare[last], sliding.spare[:last]
		} else {
			sliding.slots[index] = newLatencyDistribution(2)
		}
	}
	return sliding.slots[index]
}

// completeSlots evaluates every one-second window within the first slotCount slots, which are final.
// With isLast it also summarizes the partial second at the end.
func (sliding *slidingLatency) completeSlots(slotCount int, isLast bool) {
	for {
		isWholeSecond := sliding.firstIndex+slotsPerSecond <= slotCount
		if !isWholeSecond && (!isLast || sliding.firstIndex >= slotCount) {
			return
		}
		sliding.merged.reset()
		for _, slot := range sliding.slots[:min(slotsPerSecond, len(sliding.slots))] {
			if slot != nil {
				sliding.merged.merge(slot)
			}
		}
		p99Ms := sliding.merged.getQuantileMs(0.99)
		if (isWholeSecond || sliding.firstIndex == 0) &&
			(p99Ms > sliding.worstP99Ms || math.IsNaN(sliding.worstP99Ms)) {
			sliding.worstP99Ms = p99Ms
		}
		if sliding.firstIndex%slotsPerSecond == 0 {
			sliding.seconds = append(sliding.seconds,
				SecondSummary{sliding.merged.getCount(), sliding.merged.getQuantileMs(0.5), p99Ms,
					sliding.merged.getQuantileMs(1)})
		}
		sliding.discardFirstSlot()
	}
}

func (sliding *slidingLatency) discardFirstSlot() {
	sliding.firstIndex++
	if len(sliding.slots) == 0 {
		return
	}
	if slot := sliding.slots[0]; slot != nil {
		slot.reset()
		sliding.spare = append(sliding.spare, slot)
	}
	sliding.slots[0], sliding.slots = nil, sliding.slots[1:]
}
