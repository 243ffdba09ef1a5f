package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// Prepares of equal size differ a thousandfold in their execution time, so a lag in bytes can hide a long wait. A
// replica lags by n sample periods if its ExecutedOffset is below executedOffsets[n].

const (
	// A primary transfers its role at a lag of maxPrimaryLagSampleCount sample periods, to a backup whose lag is
	// below maxCandidateLagSampleCount of them.
	maxPrimaryLagSampleCount   = 10
	maxCandidateLagSampleCount = 3
)

// executionSamples holds the highest ExecutedOffset of any replica at each recent sample, the latest first.
type executionSamples [maxPrimaryLagSampleCount + 1]uint64

// sampleExecution runs at the end of each sample period.
func (r *Replica) sampleExecution() {
	highestOffset := r.getExecutedOffset()
	for index, peer := range r.iterateResponsivePeers {
		if r.isVoter(index) {
			highestOffset = max(highestOffset, peer.state.ExecutedOffset)
		}
	}
	samples := &r.executedOffsets
	copy(samples[1:], samples[:])
	samples[0] = highestOffset
	// No sample may exceed highestOffset: the replica that had reached it may have failed or restarted.
	for index := range samples {
		samples[index] = min(samples[index], highestOffset)
	}
}

func (r *Replica) getExecutedOffset() uint64 {
	var own wire.ReplicaState
	r.host.DescribeState(&own)
	return own.ExecutedOffset
}

// isPrimaryExecutionLagging is false until the view has committed an op, because only then does selectNextView
// skip the unsuitable replicas.
func (r *Replica) isPrimaryExecutionLagging() bool {
	return r.GetCommittedHeader().View == r.view &&
		r.getExecutedOffset() < r.executedOffsets[maxPrimaryLagSampleCount]
}
