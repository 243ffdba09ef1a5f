package measure

import (
	"math"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/resourceusage"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestProcessesAreDescribedAcrossARestart(t *testing.T) {
	samples := NewSamples()
	for second, count := range []float64{0, 1, 2, 3, 4} {
		instant := time.Duration(second) * time.Second
		sample := ResourceSample{Time: instant, Counters: resourceusage.Counters{ProcessSeconds: count,
			BusySeconds: 2 * count, IdleSeconds: 1.6 * count, StealSeconds: 0.4 * count, WrittenBytes: 3e6 * count}}
		sample.Latencies.ObserveMany(3*time.Millisecond, uint64(100*count))
		samples.AddResources(RoleReplica, 0, sample)
		sample.WrittenBytes = 9e6 * float64(second%4) // The count restarts.
		samples.AddResources(RoleReplica, 1, sample)
		samples.AddStatus(0, StatusSample{Time: instant, AppliedOp: uint64(10 * second)})
		samples.AddStatus(1, StatusSample{Time: instant, AppliedOp: uint64(3 * second)})
	}
	interval := Interval{2 * time.Second, 9 * time.Second}
	processes := samples.DescribeProcesses(interval)
	for metric, expected := range map[workload.Metric]float64{
		MetricCPUCount: 4, MetricOwnPercent: 25, MetricOtherPercent: 25, MetricStealPercent: 10, MetricIdlePercent: 40,
		MetricWrittenMBPerS: 4.5, MetricMaxLagMs: 2000, workload.MetricLatencyP50Ms: 3.072,
	} {
		if value := processes[1].Metrics.Get(metric); !(math.Abs(value-expected) < 1e-6) {
			t.Errorf("%s of replica 1 is %v, expected %v", metric, value, expected)
		}
	}
	summary := Summary{Start: interval.Start, End: interval.End, Metrics: Metrics{workload.MetricAcknowledgedPerS: 1e4}}
	samples.AddMetrics(summary, NoTarget)
	if value := summary.Metrics.Get(workload.MetricDiskBytesPerRequest); value != 450 {
		t.Errorf("the busiest replica has written %v bytes per request, expected 450", value)
	}
}
