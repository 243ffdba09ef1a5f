package worker

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/tools/bench/control"
)

func TestErrorBoundCoversOffsetDriftAndAsymmetricDelays(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drift := (2*random.Float64() - 1) * maxRemoteDrift
		getCoordinatorTime := func(local time.Duration) time.Duration {
			return local + 3*time.Hour + time.Duration(drift*float64(local))
		}
		drawDelay := func() time.Duration {
			return time.Duration(random.ExpFloat64() * float64(seed%5*uint64(time.Millisecond)))
		}
		estimator, now := clockEstimator{maxDrift: maxRemoteDrift}, time.Second
		for pingIndex := range 50 {
			if pingIndex >= initialPingCount {
				now += remotePingInterval
				// One nanosecond per ping covers the rounding of the drift.
				actualError, bound := (now + estimator.offset - getCoordinatorTime(now)).Abs(),
					estimator.extendErrorBound(now)
				if actualError > bound+time.Nanosecond*time.Duration(pingIndex) ||
					bound > actualError+100*time.Millisecond {
					t.Fatalf("seed %d, ping %d: the error is %v and its bound is %v", seed, pingIndex, actualError,
						bound)
				}
			}
			departure, stampTime := now, now+drawDelay()
			now = stampTime + 10*drawDelay()
			estimator.addPong(control.Pong{WorkerTime: departure, CoordinatorTime: getCoordinatorTime(stampTime)}, now)
		}
	}
}
