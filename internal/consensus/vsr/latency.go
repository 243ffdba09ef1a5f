package vsr

import (
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Each replica estimates the latency that it would add as the primary, from measurements that do not depend on
// its role, and tells its peers. See journal/206-slow-primary.md.

const (
	// Round trips and syncs count with the median of their lowest values in each of medianSampleCount sample
	// periods, so queues, jitter and single pauses do not count.
	medianSampleCount = 5
	// Pauses count with the pauseRank-th longest of the last pauseSampleCount sample periods.
	pauseSampleCount = 20
	pauseRank        = 4
	// A pause delays only some requests, and a commit need not wait for the primary's disk.
	pauseDivisor = 3
	syncDivisor  = 4
	// latencyMargin is what a latency must exceed the double of another by to be clearly higher.
	latencyMargin = 4 * time.Millisecond
)

// latencyFloor is the median of the lowest latency of each sample period that has one.
type latencyFloor struct {
	sampleWindow
	lowest    time.Duration
	hasSample bool
}

func newLatencyFloor() latencyFloor {
	return latencyFloor{sampleWindow: newSampleWindow(medianSampleCount, medianSampleCount/2+1)}
}

func (f *latencyFloor) observe(latency time.Duration) {
	if !f.hasSample || latency < f.lowest {
		f.lowest, f.hasSample = max(latency, 0), true
	}
}

func (f *latencyFloor) finishPeriod() {
	if f.hasSample {
		f.addSample(f.lowest)
		f.hasSample = false
	}
}

type latencyState struct {
	// estimate is wire.ReplicaState.LatencyEstimate.
	estimate     time.Duration
	lastTickTime time.Duration
	// longestPause is the highest delay of a tick in the current sample period.
	longestPause    time.Duration
	pauses          sampleWindow
	syncs           latencyFloor
	executedOffsets executionHistory
}

func newLatencyState(now time.Duration) latencyState {
	return latencyState{
		lastTickTime: now, pauses: newSampleWindow(pauseSampleCount, pauseRank), syncs: newLatencyFloor(),
	}
}

func isClearlySlower(latency, other time.Duration) bool { return latency > 2*other+latencyMargin }

// measureLatency runs at each tick.
func (r *Replica) measureLatency() {
	latency := &r.latency
	now, _ := r.host.GetTime()
	latency.longestPause = max(latency.longestPause, now-latency.lastTickTime-TickInterval)
	latency.lastTickTime = now
	if r.tick%samplePeriodTicks != 0 {
		return
	}
	r.sampleExecution()
	latency.pauses.addSample(latency.longestPause)
	latency.longestPause = 0
	if !latency.syncs.hasSample && len(r.log.writes) > 0 {
		latency.syncs.observe(now - r.log.writes[0].startTime)
	}
	hasWritten := latency.syncs.hasSample
	latency.syncs.finishPeriod()
	withoutDisk := r.measureMajorityRoundTrip() + latency.pauses.value/pauseDivisor
	latency.estimate = withoutDisk + latency.syncs.value/syncDivisor
	if hasWritten {
		r.compareWithBackups(latency.estimate)
	} else {
		r.compareWithBackups(withoutDisk) // Without writes, the backups cannot report a slow disk that they share.
	}
}

// getLongestPause returns the highest delay of a recent tick, or of the next one if that is overdue.
func (r *Replica) getLongestPause() time.Duration {
	latency := &r.latency
	now, _ := r.host.GetTime()
	return max(now-latency.lastTickTime-TickInterval, latency.longestPause, slices.Max(latency.pauses.samples))
}

// measureMajorityRoundTrip returns the round trip to the farthest peer of the nearest majority.
func (r *Replica) measureMajorityRoundTrip() time.Duration {
	roundTrips := make([]time.Duration, 1, wire.MaxReplicaCount)
	for _, peer := range r.iteratePeers {
		peer.roundTrip.finishPeriod()
		if r.isLive(peer) {
			roundTrips = append(roundTrips, peer.roundTrip.value)
		}
	}
	if len(roundTrips) < r.getMajority() {
		return r.getRoundTripWithoutMajority()
	}
	slices.Sort(roundTrips)
	return roundTrips[r.getMajority()-1]
}

func (r *Replica) getRoundTripWithoutMajority() time.Duration {
	return time.Duration(r.Limits.FailureTicks) * TickInterval
}

// GetLatencyEstimate returns the latency that this replica would add as the primary.
func (r *Replica) GetLatencyEstimate() time.Duration { return r.latency.estimate }
