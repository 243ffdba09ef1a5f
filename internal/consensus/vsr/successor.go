package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// minSlowTicks, plus its latency estimate, is how long a primary must be clearly slower than a backup. By then
	// the backups have reported a slowdown that they share.
	minSlowTicks = 30
	// The role itself may make a replica slow. So a new primary is on probation: it counts as slow only if it is
	// also clearly slower than its predecessor. That ends once it has been fast after probationTicks, or after
	// maxProbationDuration, which is not in ticks because a paused process misses them.
	probationTicks       = pauseSampleCount * samplePeriodTicks
	maxProbationDuration = 30 * time.Second
	// successorLagDivisor gives the part of Limits.MaxPrimaryLagBytes by which a candidate's execution may lag.
	successorLagDivisor = 4
)

// candidateSet holds the replicas that could replace the primary of the view at once.
type candidateSet struct {
	mask      uint8
	latencies [wire.MaxReplicaCount]time.Duration
	// lowestLatency is valid if mask is not 0.
	lowestLatency time.Duration
}

// findCandidates finds none on a replica that is itself cut off from the majority.
func (r *Replica) findCandidates() (candidates candidateSet) {
	own := wire.ReplicaState{Status: r.status, Flags: r.getFlags(), View: r.view, LatencyEstimate: r.latency.estimate}
	r.host.DescribeState(&own)
	var states [wire.MaxReplicaCount]*wire.ReplicaState
	states[r.Index] = &own
	executedOffset, knownCount := own.ExecutedOffset, 1
	for index, peer := range r.iterateResponsivePeers {
		states[index], executedOffset = &peer.state, max(executedOffset, peer.state.ExecutedOffset)
		knownCount++
	}
	if knownCount < r.getMajority() {
		return candidateSet{}
	}
	for index, state := range states {
		if state == nil || index == r.GetPrimaryIndex() || state.View != r.view ||
			state.Status == wire.StatusRecovering || state.HasFlag(wire.StateStopping) ||
			state.ExecutedOffset+r.Limits.MaxPrimaryLagBytes/successorLagDivisor < executedOffset ||
			state.ExecutedOffset < min(executedOffset, r.latency.executedOffsets[maxCandidateLagSampleCount]) {
			continue
		}
		if candidates.mask == 0 || state.LatencyEstimate < candidates.lowestLatency {
			candidates.lowestLatency = state.LatencyEstimate
		}
		candidates.mask |= 1 << index
		candidates.latencies[index] = state.LatencyEstimate
	}
	return candidates
}

// selectNextView returns the first later view whose primary is a candidate and not clearly slower than another.
// If replicas select different views, the highest prevails. After a view without a commit it returns the next one,
// so that every replica gets its turn whatever the estimates say.
func (r *Replica) selectNextView() uint64 {
	if r.GetCommittedHeader().View != r.view {
		return r.view + 1
	}
	candidates := r.findCandidates()
	for view := r.view + 1; view < r.view+uint64(r.ReplicaCount); view++ {
		index := r.getPrimaryOfView(view)
		if candidates.mask&(1<<index) != 0 && !isClearlySlower(candidates.latencies[index], candidates.lowestLatency) {
			return view
		}
	}
	return r.view + 1
}

// probation is zero once it has ended.
type probation struct {
	predecessorLatency time.Duration
	startTick          int
	startTime          time.Duration
}

// newProbation requires that the log ends with a prepare of the previous primary. A replica that had no majority
// at its last sample, as at every start of the cluster, has measured nothing about the role.
func (r *Replica) newProbation() probation {
	previous := &r.peers[r.getPrimaryOfView(r.log.getHead().View)]
	if !r.isLive(previous) || previous.state.LatencyEstimate >= r.getRoundTripWithoutMajority() {
		return probation{}
	}
	now, _ := r.host.GetTime()
	return probation{predecessorLatency: previous.state.LatencyEstimate, startTick: r.tick, startTime: now}
}

// compareWithBackups runs at the end of each sample period.
func (r *Replica) compareWithBackups(latency time.Duration) {
	if !r.IsServing() {
		return
	}
	primary, candidates := &r.primary, r.findCandidates()
	primary.isExecutionLagging = candidates.mask != 0 && r.isPrimaryExecutionLagging()
	isSlow := candidates.mask != 0 && isClearlySlower(latency, candidates.lowestLatency)
	hasBeenFast := !isSlow && r.tick-primary.probation.startTick >= probationTicks
	if hasBeenFast || r.latency.lastTickTime-primary.probation.startTime >= maxProbationDuration {
		primary.probation = probation{}
	}
	primary.slowTickCount += samplePeriodTicks
	if !isSlow || !isClearlySlower(latency, primary.probation.predecessorLatency) {
		primary.slowTickCount = 0
	}
}

// IsSlowPrimary reports whether this replica should hand its role to a backup that would clearly be faster.
func (r *Replica) IsSlowPrimary() bool {
	hasHighLatency := r.primary.slowTickCount > minSlowTicks+int(r.latency.estimate/TickInterval)
	return r.IsPrimary() && (hasHighLatency || r.primary.isExecutionLagging)
}
