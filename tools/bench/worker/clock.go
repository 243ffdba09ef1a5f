package worker

import (
	"time"

	"github.com/palomar-seats/packlog/tools/bench/control"
)

const (
	// initialPingCount round trips choose the offset; later ones only bound its error.
	initialPingCount = 8
	// maxRemoteDrift bounds the rate at which the monotonic clocks of two machines diverge. The
	// kernel slews a clock by at most 500 ppm.
	maxRemoteDrift = 1000e-6
)

// clockEstimator relates the worker's clock to the coordinator's. A pong was stamped between the
// ping's departure and the pong's arrival, which confines the true offset to an interval whatever
// the delays were in each direction.
type clockEstimator struct {
	// offset is added to a local time to get the coordinator's. It is constant after the initial pings.
	offset     time.Duration
	errorBound time.Duration
	// maxDrift is 0 for a worker on the coordinator's machine.
	maxDrift  float64
	pongCount int
	// The true offset was between lowest and highest at updateTime.
	lowest, highest, updateTime time.Duration
}

// addPong narrows the interval with a pong that arrived at now.
func (estimator *clockEstimator) addPong(pong control.Pong, now time.Duration) {
	roundTripDrift := estimator.getDrift(now - pong.WorkerTime)
	lowest, highest := pong.CoordinatorTime-now-roundTripDrift, pong.CoordinatorTime-pong.WorkerTime+roundTripDrift
	if estimator.pongCount >= initialPingCount {
		estimator.extendErrorBound(now)
	}
	if estimator.pongCount > 0 {
		drift := estimator.getDrift(now - estimator.updateTime)
		lowest, highest = max(lowest, estimator.lowest-drift), min(highest, estimator.highest+drift)
	}
	estimator.lowest, estimator.highest, estimator.updateTime = lowest, highest, now
	estimator.pongCount++
	if estimator.pongCount <= initialPingCount {
		estimator.offset = lowest + (highest-lowest)/2
	}
}

func (estimator *clockEstimator) getDrift(duration time.Duration) time.Duration {
	return time.Duration(estimator.maxDrift * float64(duration))
}

// extendErrorBound returns a bound on the error of offset at all local times up to end. The bound
// never decreases, because a chunk can hold times from long before it is sent.
func (estimator *clockEstimator) extendErrorBound(end time.Duration) time.Duration {
	bound := max(estimator.highest-estimator.offset, estimator.offset-estimator.lowest) +
		estimator.getDrift(end-estimator.updateTime)
	estimator.errorBound = max(estimator.errorBound, bound)
	return estimator.errorBound
}
