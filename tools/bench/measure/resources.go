package measure

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/platform/resourceusage"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// The metrics of one process. A percentage of CPU time refers to all CPUs that the process may use.
const (
	MetricCPUCount     workload.Metric = "cpu_count"
	MetricOwnPercent   workload.Metric = "own_cpu_percent"
	MetricOtherPercent workload.Metric = "other_cpu_percent"
	MetricStealPercent workload.Metric = "steal_percent"
	MetricIdlePercent  workload.Metric = "idle_percent"
	// MetricThreadPercent and MetricCPUWaitPercent refer to one CPU.
	MetricThreadPercent  workload.Metric = "busiest_thread_percent"
	MetricCPUWaitPercent workload.Metric = "cpu_wait_percent"
	MetricReceivedMBPerS workload.Metric = "received_mb_per_s"
	MetricSentMBPerS     workload.Metric = "sent_mb_per_s"
	MetricWrittenMBPerS  workload.Metric = "written_mb_per_s"
	MetricDiskPercent    workload.Metric = "disk_busy_percent"
	// MetricMaxLagMs is the longest time by which a replica's execution followed that of another.
	MetricMaxLagMs workload.Metric = "max_lag_ms"
)

// ResourceSample is what a process and its machine have done. Its counts may restart at zero.
type ResourceSample struct {
	Time time.Duration
	resourceusage.Counters
	// Latencies are those of the requests inside a gateway.
	Latencies metrics.Histogram
}

// Process holds the metrics of one process over an interval.
type Process struct {
	Role    string  `json:"role"`
	Index   int     `json:"index"`
	Metrics Metrics `json:"metrics"`
}

func (role Role) String() string {
	return [...]string{"replica", "gateway", "generator", "coordinator", "consumer"}[role]
}

// AddResources adds a sample of the process with the given role and index.
func (samples *Samples) AddResources(role Role, index int, sample ResourceSample) {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.resources[role][index] = append(samples.resources[role][index], sample)
}

func (sample ResourceSample) getTime() time.Duration { return sample.Time }

// getRate returns the increase per second of a count, over the part of the interval that series covers.
func getRate(series []ResourceSample, interval Interval, getCount func(*ResourceSample) float64) float64 {
	var increase, seconds float64
	for index := max(countUpTo(series, interval.Start), 1); index < len(series); index++ {
		before, after := &series[index-1], &series[index]
		overlap := min(after.Time, interval.End) - max(before.Time, interval.Start)
		if overlap <= 0 {
			break
		}
		increase += max(getCount(after)-getCount(before), 0) * float64(overlap) / float64(after.Time-before.Time)
		seconds += overlap.Seconds()
	}
	return increase / seconds
}

func (sample *ResourceSample) getWrittenBytes() float64 { return sample.WrittenBytes }

func (samples *Samples) addDiskMetric(summary Summary, target int) {
	for index, series := range samples.resources[RoleReplica] {
		if target == NoTarget || index == target {
			rate := getRate(series, Interval{summary.Start, summary.End}, (*ResourceSample).getWrittenBytes)
			if rate > 0 { // A file system in memory counts no writes.
				summary.Metrics.raiseMetric(workload.MetricDiskBytesPerRequest,
					rate/summary.Metrics.Get(workload.MetricAcknowledgedPerS))
			}
		}
	}
}

// DescribeProcesses returns the processes that were sampled in interval, by role and index.
func (samples *Samples) DescribeProcesses(interval Interval) (processes []Process) {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	for role := range roleCount {
		for _, index := range slices.Sorted(maps.Keys(samples.resources[role])) {
			result := computeResourceMetrics(samples.resources[role][index], interval)
			if len(result) == 0 {
				continue
			}
			if role == RoleReplica {
				result.Set(MetricMaxLagMs, samples.getMaxLag(index, interval).Seconds()*1000)
			}
			processes = append(processes, Process{role.String(), index, result})
		}
	}
	return processes
}

func computeResourceMetrics(series []ResourceSample, interval Interval) Metrics {
	result := Metrics{}
	own := getRate(series, interval, func(s *ResourceSample) float64 { return s.ProcessSeconds })
	busy := getRate(series, interval, func(s *ResourceSample) float64 { return s.BusySeconds })
	idle := getRate(series, interval, func(s *ResourceSample) float64 { return s.IdleSeconds })
	steal := getRate(series, interval, func(s *ResourceSample) float64 { return s.StealSeconds })
	cpuCount := busy + idle + steal
	if !(cpuCount > 0) {
		return result
	}
	result.Set(MetricCPUCount, math.Round(cpuCount))
	result.Set(MetricOwnPercent, 100*own/cpuCount)
	result.Set(MetricOtherPercent, 100*max(busy-own, 0)/cpuCount)
	result.Set(MetricStealPercent, 100*steal/cpuCount)
	result.Set(MetricIdlePercent, 100*idle/cpuCount)
	for metric, getCount := range map[workload.Metric]func(*ResourceSample) float64{
		MetricThreadPercent:  func(s *ResourceSample) float64 { return 100 * s.ThreadSeconds },
		MetricCPUWaitPercent: func(s *ResourceSample) float64 { return 100 * s.CPUWaitSeconds },
		MetricDiskPercent:    func(s *ResourceSample) float64 { return 100 * s.DiskSeconds },
		MetricReceivedMBPerS: func(s *ResourceSample) float64 { return s.ReceivedBytes / 1e6 },
		MetricSentMBPerS:     func(s *ResourceSample) float64 { return s.SentBytes / 1e6 },
		MetricWrittenMBPerS:  func(s *ResourceSample) float64 { return s.WrittenBytes / 1e6 },
	} {
		result.Set(metric, getRate(series, interval, getCount))
	}
	var rates [metrics.BucketCount]float64
	for bucket := range rates {
		rates[bucket] = getRate(series, interval,
			func(s *ResourceSample) float64 { return float64(s.Latencies.Counts[bucket]) })
	}
	result.Set(workload.MetricLatencyP50Ms, interpolateQuantileMs(rates[:], 0.5))
	result.Set(workload.MetricLatencyP99Ms, interpolateQuantileMs(rates[:], 0.99))
	return result
}

// interpolateQuantileMs takes the counts of the buckets of a metrics.Histogram. It returns NaN if all are 0.
func interpolateQuantileMs(counts []float64, quantile float64) float64 {
	rank := 0.0
	for _, count := range counts {
		rank += quantile * count
	}
	for bucket, count := range counts {
		if count > 0 && rank <= count {
			return metrics.GetUpperBound(bucket).Seconds() * 1000 * (1 + rank/count) / 2
		}
		rank -= count
	}
	return math.NaN()
}

// getMaxLag returns the highest age, in interval, of an op that another replica had executed and this one had not.
func (samples *Samples) getMaxLag(replicaIndex int, interval Interval) (maxLag time.Duration) {
	series := samples.statuses[replicaIndex]
	for _, other := range samples.statuses {
		aheadIndex := 0
		for _, sample := range series[countUpTo(series, interval.Start):countUpTo(series, interval.End)] {
			for aheadIndex < len(other) && other[aheadIndex].AppliedOp <= sample.AppliedOp {
				aheadIndex++
			}
			if aheadIndex < len(other) {
				maxLag = max(maxLag, sample.Time-other[aheadIndex].Time)
			}
		}
	}
	return maxLag
}
