package clients

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

var nodeExecutable = flag.String("node-executable", "", "another build of packlog for the nodes of BenchmarkRecovery")

const (
	maxTryCount    = 3
	warmupDuration = time.Second
	faultDuration  = 3 * time.Second
	// observationDuration follows the fault.
	observationDuration = 4 * time.Second
	recoveryGoal        = 2 * time.Second
	bucketDuration      = 250 * time.Millisecond
)

// recoveryLoad holds one pool ticket per call.
type recoveryLoad struct {
	b       *testing.B
	cluster testCluster
	driver  *driver
	// notAppliedOrders has a sample of the reservations whose every try was reported as not applied.
	notAppliedOrders chan reservation.ID
}

func (l *recoveryLoad) holdTicket(timeout time.Duration) (isHeld bool) {
	order, mayBeApplied := reservation.NewID(), false
	event := object{"operation": "hold", "show": 1, "section_id": 0, "seat_index": 0}
	maps.Copy(event, object{"reservation_id": order, "customer_id": order})
	for range maxTryCount {
		var answer writeAnswer
		arguments := object{"event": event, "timeout_ms": timeout.Milliseconds()}
		switch err := l.driver.getAnswer(l.b.Context(), "apply", arguments, &answer); {
		case err != nil:
			return false
		case answer.Error == "":
			return true
		case answer.Error != "unknown" && answer.Error != "not_applied":
			l.b.Errorf("the hold returned %+v, expected a result or an outcome", answer)
		}
		mayBeApplied = mayBeApplied || answer.Error == "unknown"
	}
	if !mayBeApplied {
		select {
		case l.notAppliedOrders <- order:
		default:
		}
	}
	return false
}

// measureCapacity returns the calls per second of a closed loop.
func (l *recoveryLoad) measureCapacity(duration time.Duration) float64 {
	var workers sync.WaitGroup
	var count atomic.Int64
	startTime := time.Now()
	for range 256 {
		workers.Go(func() {
			for time.Since(startTime) < duration && l.holdTicket(waitTimeout) {
				count.Add(1)
			}
		})
	}
	workers.Wait()
	return float64(count.Load()) / time.Since(startTime).Seconds()
}

// runFault reports the time from the end of the fault to the end of the last interval in which over 5% of the new calls
// failed, and the successful share of the calls that begin after recoveryGoal. A result that comes after maxTryCount
// timeouts is a failure.
func (l *recoveryLoad) runFault(b *testing.B, rate float64, timeout time.Duration, isStall bool) {
	const faultEnd = warmupDuration + faultDuration
	var callCounts, failureCounts [(faultEnd + observationDuration) / bucketDuration]atomic.Int64
	var faultResultCount atomic.Int64
	var calls sync.WaitGroup
	startTime := time.Now()
	if isStall {
		replicas := l.cluster.GetNodeIDs()[:len(l.cluster.Config.Replicas)]
		calls.Go(func() {
			time.Sleep(warmupDuration)
			require.NoError(l.b, l.cluster.Pause(replicas...))
			time.Sleep(time.Until(startTime.Add(faultEnd)))
			require.NoError(l.b, l.cluster.Resume(replicas...))
		})
	}
	isInFault := func(offset time.Duration) bool { return offset >= warmupDuration && offset < faultEnd }
	for offset := time.Duration(0); offset < faultEnd+observationDuration; {
		sendTime, bucket := startTime.Add(offset), offset/bucketDuration
		time.Sleep(time.Until(sendTime))
		callCounts[bucket].Add(1)
		calls.Go(func() {
			if !l.holdTicket(timeout) || time.Since(sendTime) > maxTryCount*timeout {
				failureCounts[bucket].Add(1)
			} else if isInFault(time.Since(startTime)) {
				faultResultCount.Add(1)
			}
		})
		if !isStall && isInFault(offset) {
			offset += time.Duration(float64(time.Second) / (rate * 1.5 / 0.6))
		} else {
			offset += time.Duration(float64(time.Second) / rate)
		}
	}
	calls.Wait()
	var recoveryTime time.Duration
	var lateCallCount, lateFailureCount int64
	for bucket := range callCounts {
		callCount, failureCount := callCounts[bucket].Load(), failureCounts[bucket].Load()
		endTime := time.Duration(bucket+1)*bucketDuration - faultEnd
		if 20*failureCount > callCount {
			recoveryTime = max(endTime, 0)
		}
		if endTime > recoveryGoal {
			lateCallCount, lateFailureCount = lateCallCount+callCount, lateFailureCount+failureCount
		}
	}
	b.ReportMetric(recoveryTime.Seconds(), "s-to-recover")
	b.ReportMetric(100-100*float64(lateFailureCount)/float64(lateCallCount), "%-successful")
	b.ReportMetric(float64(faultResultCount.Load())/faultDuration.Seconds(), "calls/s-in-fault")
}

func (l *recoveryLoad) checkNotAppliedOrders() {
	for len(l.notAppliedOrders) > 0 {
		l.driver.expectAnswer(l.b, "get_reservation", object{"reservation_id": <-l.notAppliedOrders},
			object{"error": "rejected", "status": "reservation_not_found"})
	}
}

// BenchmarkRecovery offers 60% of what one client process and the cluster serve, in an open loop with TLS. It then
// pauses the replicas, or offers 150%. A recovery time of 4 s means that the calls have not recovered.
// The gateway runs for a small part of the time, so that it saturates before the client's process does.
func BenchmarkRecovery(b *testing.B) {
	for _, current := range implementations[1:] {
		b.Run(current.name, func(b *testing.B) {
			requireLanguage(b, current.language)
			processes, err := localcluster.Start(b.Context(), localcluster.Options{
				GatewayCount: 1, HasTLS: true, Executable: *nodeExecutable,
				Overrides: []string{"retention_bytes=256MiB"},
			})
			require.NoError(b, err)
			b.Cleanup(func() { require.NoError(b, processes.Close()) })
			cluster := testCluster{processes, b}
			gatewayIDs := cluster.GetNodeIDs()[len(cluster.Config.Replicas):]
			admin := newGoDriver(b, cluster.getEndpoints("admin", cluster.Config.Gateways...)).client
			_, err = admin.ApplyChain(b.Context(),
				reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 4_000_000))
			require.NoError(b, errors.Join(err, admin.Close()))
			require.NoError(b, cluster.Stutter(14*time.Millisecond, 15*time.Millisecond, gatewayIDs...))
			d := startDriver(b, current, cluster.getEndpoints("sales", cluster.Config.Gateways...))
			load := recoveryLoad{b, cluster, d, make(chan reservation.ID, 100)}
			load.measureCapacity(4 * time.Second) // The compiler of the client's runtime warms up.
			capacity := load.measureCapacity(2 * time.Second)
			for _, timeout := range []time.Duration{250 * time.Millisecond, time.Second, 3 * time.Second} {
				for _, fault := range []string{"stall", "overload"} {
					b.Run(fmt.Sprintf("%s/%v", fault, timeout), func(b *testing.B) {
						load.runFault(b, 0.6*capacity, timeout, fault == "stall")
						b.ReportMetric(0, "ns/op")
						b.ReportMetric(capacity, "calls/s")
						load.checkNotAppliedOrders()
					})
				}
			}
		})
	}
}
