package measure

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// Metrics of CPU time per acknowledged request by role, which the report adds.
const (
	MetricReplicaCPUUsPerRequest     workload.Metric = "replica_cpu_us_per_request"
	MetricBusiestReplicaCPUUs        workload.Metric = "busiest_replica_cpu_us_per_request"
	MetricGatewayCPUUsPerRequest     workload.Metric = "gateway_cpu_us_per_request"
	MetricGeneratorCPUUsPerRequest   workload.Metric = "generator_cpu_us_per_request"
	MetricCoordinatorCPUUsPerRequest workload.Metric = "coordinator_cpu_us_per_request"
	MetricConsumerCPUUsPerRequest    workload.Metric = "consumer_cpu_us_per_request"
	MetricPeakGatewayRSSMiB          workload.Metric = "peak_gateway_rss_mib"
	MetricPeakGeneratorRSSMiB        workload.Metric = "peak_generator_rss_mib"
	MetricPeakCoordinatorRSSMiB      workload.Metric = "peak_coordinator_rss_mib"
	MetricPeakConsumerRSSMiB         workload.Metric = "peak_consumer_rss_mib"
)

// The garbage collections and the page faults of all generator processes, which cause scheduling lag.
const (
	MetricGeneratorCollectionCount workload.Metric = "generator_gc_count"
	MetricGeneratorPageFaultCount  workload.Metric = "generator_page_fault_count"
)

// Role is the job of a process.
type Role int

// The roles.
const (
	RoleReplica Role = iota
	RoleGateway
	RoleGenerator
	// RoleCoordinator runs the checks and computes the metrics.
	RoleCoordinator
	RoleConsumer
	roleCount
)

// UsageSample is the resource usage of one process, accumulated across its restarts.
type UsageSample struct {
	Time                              time.Duration
	CPUTime                           time.Duration
	RSSBytes, PeakRSSBytes, DiskBytes int64
	// StealTime, which only the coordinator samples, is the CPU time that the host has taken from the machine.
	StealTime time.Duration
	// SentPacketCount is 0 unless the process is a generator.
	SentPacketCount uint64
	// CollectionCount and PageFaultCount are 0 for a node.
	CollectionCount, PageFaultCount uint64
}

// StatusSample is the status of one replica. Its counts start at zero with each ProcessStart.
type StatusSample struct {
	Time                                        time.Duration
	ProcessStart                                time.Time
	View, CommitOp, AppliedOp                   uint64
	CheckpointCount, PrepareCount, RequestCount uint64
	ViewChangeCount, ReceivedMessageCount       uint64
	ArchivedOp                                  uint64
	HasArchive                                  bool
}

// Samples holds what was sampled from the processes of a run. It is safe for concurrent use.
// The samples of one process must be added in time order.
type Samples struct {
	mutex sync.Mutex
	// usage and resources are indexed by role and by the process's index within the role, statuses by
	// replica.
	usage     [roleCount]map[int][]UsageSample
	resources [roleCount]map[int][]ResourceSample
	statuses  map[int][]StatusSample
}

// NewSamples returns an empty set of samples.
func NewSamples() *Samples {
	samples := &Samples{statuses: map[int][]StatusSample{}}
	for role := range samples.usage {
		samples.usage[role], samples.resources[role] = map[int][]UsageSample{}, map[int][]ResourceSample{}
	}
	return samples
}

// AddUsage adds a sample of the process with the given role and index.
func (samples *Samples) AddUsage(role Role, index int, sample UsageSample) {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.usage[role][index] = append(samples.usage[role][index], sample)
}

// AddStatus adds a sample of one replica.
func (samples *Samples) AddStatus(replicaIndex int, sample StatusSample) {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.statuses[replicaIndex] = append(samples.statuses[replicaIndex], sample)
}

func (sample UsageSample) getTime() time.Duration  { return sample.Time }
func (sample StatusSample) getTime() time.Duration { return sample.Time }

// countUpTo returns the number of samples that were taken at or before instant.
func countUpTo[Sample interface{ getTime() time.Duration }](series []Sample, instant time.Duration) int {
	count, _ := slices.BinarySearchFunc(series, instant, func(sample Sample, instant time.Duration) int {
		return cmp.Or(cmp.Compare(sample.getTime(), instant), -1)
	})
	return count
}

// selectSamples returns the samples of the interval, preceded by the last one before it.
func selectSamples[Sample interface{ getTime() time.Duration }](series []Sample, start, end time.Duration) []Sample {
	return series[max(0, countUpTo(series, start)-1):countUpTo(series, end)]
}

// NoTarget makes AddMetrics cover all replicas.
const NoTarget = -1

// AddMetrics adds the metrics of the processes to summary. With a target, the per-replica metrics
// cover only that replica, and catch_up_s is added.
func (samples *Samples) AddMetrics(summary Summary, target int) {
	if len(summary.Metrics) == 0 {
		return
	}
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	samples.addCPUMetrics(summary)
	samples.addStealAndPacketMetrics(summary)
	samples.addMemoryMetrics(summary, target)
	samples.addStatusMetrics(summary, target)
	samples.addDiskMetric(summary, target)
	summary.Metrics.Set(workload.MetricArchiveLagMaxS, samples.getMaxArchiveLagS(summary.Start, summary.End))
	if target != NoTarget && len(samples.statuses) > 0 {
		summary.Metrics.Set(workload.MetricCatchUpS, samples.getCatchUpS(summary.Start, summary.End, target))
	}
}

// interpolateIncrease returns the increase of an accumulated value during the interval of summary.
func interpolateIncrease(series []UsageSample, summary Summary, getValue func(UsageSample) float64) float64 {
	interpolateValue := func(instant time.Duration) float64 {
		count := countUpTo(series, instant)
		before, after := series[max(count-1, 0)], series[min(count, len(series)-1)]
		value := getValue(before)
		if after.Time > before.Time {
			value += (getValue(after) - value) * float64(instant-before.Time) / float64(after.Time-before.Time)
		}
		return value
	}
	return interpolateValue(summary.End) - interpolateValue(summary.Start)
}

func (sample UsageSample) getCPUMicroseconds() float64 { return sample.CPUTime.Seconds() * 1e6 }
func (sample UsageSample) getStealSeconds() float64    { return sample.StealTime.Seconds() }
func (sample UsageSample) getSentPacketCount() float64 { return float64(sample.SentPacketCount) }
func (sample UsageSample) getCollectionCount() float64 { return float64(sample.CollectionCount) }
func (sample UsageSample) getPageFaultCount() float64  { return float64(sample.PageFaultCount) }

func (samples *Samples) addStealAndPacketMetrics(summary Summary) {
	metrics := summary.Metrics
	for _, series := range samples.usage[RoleCoordinator] {
		metrics.Set(workload.MetricStealCPUS, interpolateIncrease(series, summary, UsageSample.getStealSeconds))
	}
	var packetCount, collectionCount, pageFaultCount float64
	for _, series := range samples.usage[RoleGenerator] {
		collectionCount += interpolateIncrease(series, summary, UsageSample.getCollectionCount)
		pageFaultCount += interpolateIncrease(series, summary, UsageSample.getPageFaultCount)
		metrics.Set(MetricGeneratorCollectionCount, math.Round(collectionCount))
		metrics.Set(MetricGeneratorPageFaultCount, math.Round(pageFaultCount))
		packetCount += interpolateIncrease(series, summary, UsageSample.getSentPacketCount)
		metrics.Set(workload.MetricClientPacketsPerRequest, packetCount/metrics.Get(MetricScheduledCount))
	}
}

func (samples *Samples) addCPUMetrics(summary Summary) {
	metrics := summary.Metrics
	acknowledgementCount := metrics.Get(MetricAcknowledgementCount)
	var totals, highest [roleCount]float64
	for role, metric := range [roleCount]workload.Metric{
		MetricReplicaCPUUsPerRequest, MetricGatewayCPUUsPerRequest, MetricGeneratorCPUUsPerRequest,
		MetricCoordinatorCPUUsPerRequest,
		MetricConsumerCPUUsPerRequest,
	} {
		for _, series := range samples.usage[role] {
			perRequest := interpolateIncrease(series, summary, UsageSample.getCPUMicroseconds) / acknowledgementCount
			totals[role] += perRequest
			highest[role] = max(highest[role], perRequest)
			metrics.Set(metric, totals[role])
		}
	}
	if len(samples.usage[RoleReplica]) > 0 {
		metrics.Set(MetricBusiestReplicaCPUUs, highest[RoleReplica])
	}
	if len(samples.usage[RoleReplica])+len(samples.usage[RoleGateway]) > 0 {
		metrics.Set(workload.MetricServerCPUUsPerRequest, totals[RoleReplica]+totals[RoleGateway])
	}
}

// getPeaksMiB returns the highest RSS and disk usage in an interval. A rise of the kernel's
// high-water mark reveals a peak between two samples.
func getPeaksMiB(series []UsageSample, start, end time.Duration) (rssMiB, diskMiB float64) {
	var rssBytes, diskBytes int64
	series = selectSamples(series, start, end)
	for index, sample := range series {
		rssBytes, diskBytes = max(rssBytes, sample.RSSBytes), max(diskBytes, sample.DiskBytes)
		if index > 0 && sample.PeakRSSBytes > series[index-1].PeakRSSBytes {
			rssBytes = max(rssBytes, sample.PeakRSSBytes)
		}
	}
	return float64(rssBytes) / (1 << 20), float64(diskBytes) / (1 << 20)
}

// raiseMetric sets metric to value unless it is higher already.
func (metrics Metrics) raiseMetric(metric workload.Metric, value float64) {
	if current, exists := metrics[metric]; !exists || value > float64(current) {
		metrics.Set(metric, value)
	}
}

func (samples *Samples) addMemoryMetrics(summary Summary, target int) {
	metrics, start, end := summary.Metrics, summary.Start, summary.End
	quarter := (end - start) / 4
	for role, metric := range [roleCount]workload.Metric{
		workload.MetricPeakRSSMiB, MetricPeakGatewayRSSMiB, MetricPeakGeneratorRSSMiB, MetricPeakCoordinatorRSSMiB,
		MetricPeakConsumerRSSMiB,
	} {
		for index, series := range samples.usage[role] {
			isReplica := Role(role) == RoleReplica
			if isReplica && target != NoTarget && index != target {
				continue
			}
			rssMiB, diskMiB := getPeaksMiB(series, start, end)
			metrics.raiseMetric(metric, rssMiB)
			if !isReplica {
				continue
			}
			metrics.raiseMetric(workload.MetricPeakDiskMiB, diskMiB)
			secondQuarterMiB, _ := getPeaksMiB(series, start+quarter, start+2*quarter)
			if lastQuarterMiB, _ := getPeaksMiB(series, end-quarter, end); secondQuarterMiB > 0 {
				metrics.raiseMetric(workload.MetricRSSGrowthRatio, lastQuarterMiB/secondQuarterMiB)
			}
		}
	}
}

// sumIncrease returns the increase of a count that restarts at zero with each process, and when a replica closes its
// data directory.
func sumIncrease(series []StatusSample, getCount func(StatusSample) uint64) float64 {
	var increase uint64
	for index := 1; index < len(series); index++ {
		increase += getCount(series[index])
		if series[index].ProcessStart.Equal(series[index-1].ProcessStart) &&
			getCount(series[index]) >= getCount(series[index-1]) {
			increase -= getCount(series[index-1])
		}
	}
	return float64(increase)
}

// getMessageRate returns the messages per second between the samples around the interval, or NaN without two.
func getMessageRate(series []StatusSample, summary Summary) float64 {
	series = series[max(countUpTo(series, summary.Start)-1, 0):min(countUpTo(series, summary.End)+1, len(series))]
	if len(series) < 2 {
		return math.NaN()
	}
	messageCount := sumIncrease(series, func(sample StatusSample) uint64 { return sample.ReceivedMessageCount })
	return messageCount / (series[len(series)-1].Time - series[0].Time).Seconds()
}

func (samples *Samples) addStatusMetrics(summary Summary, target int) {
	if len(samples.statuses) == 0 {
		return
	}
	var prepareCount, requestCount float64
	checkpointCount := math.Inf(1)
	for index, series := range samples.statuses {
		messageRate := getMessageRate(series, summary)
		series = selectSamples(series, summary.Start, summary.End)
		prepareCount += sumIncrease(series, func(sample StatusSample) uint64 { return sample.PrepareCount })
		requestCount += sumIncrease(series, func(sample StatusSample) uint64 { return sample.RequestCount })
		if target == NoTarget || index == target {
			summary.Metrics.raiseMetric(workload.MetricReplicaMessagesPerS, messageRate)
			checkpointCount = min(checkpointCount, sumIncrease(series, func(sample StatusSample) uint64 {
				return sample.CheckpointCount
			}))
		}
	}
	if !math.IsInf(checkpointCount, 1) {
		summary.Metrics.Set(workload.MetricCheckpointCount, checkpointCount)
	}
	summary.Metrics.Set(workload.MetricRequestsPerPrepare, requestCount/prepareCount)
	summary.Metrics.Set(workload.MetricViewChangeCount, samples.countViewChanges(summary.Start, summary.End))
}

// CountViewChanges returns by how much the highest view of any replica rose from start to end.
func (samples *Samples) CountViewChanges(start, end time.Duration) float64 {
	samples.mutex.Lock()
	defer samples.mutex.Unlock()
	return samples.countViewChanges(start, end)
}

func (samples *Samples) countViewChanges(start, end time.Duration) float64 {
	if len(samples.statuses) == 0 {
		return math.NaN()
	}
	// A view change may skip view numbers. The replicas count those that fall between two samples.
	var startView uint64
	countsByView := map[uint64]uint64{}
	for _, series := range samples.statuses {
		startView = max(startView, series[max(0, countUpTo(series, start)-1)].View)
		for index := 1; index < countUpTo(series, end); index++ {
			previous, sample := series[index-1], series[index]
			if sample.View > previous.View {
				count := uint64(1)
				if sample.ProcessStart.Equal(previous.ProcessStart) {
					count = max(count, min(sample.View-previous.View, sample.ViewChangeCount-previous.ViewChangeCount))
				}
				countsByView[sample.View] = max(countsByView[sample.View], count)
			}
		}
	}
	var total uint64
	for view, count := range countsByView {
		if view > startView {
			total += count
		}
	}
	return float64(total)
}

// getCatchUpS returns infinity if target does not catch up by end.
func (samples *Samples) getCatchUpS(start, end time.Duration, target int) float64 {
	series := samples.statuses[target]
	for _, sample := range series[countUpTo(series, start):countUpTo(series, end)] {
		// The first sample after that time gives an upper bound of what was committed then.
		var committedOp uint64
		for _, other := range samples.statuses {
			count := countUpTo(other, sample.Time-time.Second)
			for _, earlier := range other[:min(count+1, len(other))] {
				if earlier.Time <= sample.Time {
					committedOp = max(committedOp, earlier.CommitOp)
				}
			}
		}
		if sample.AppliedOp >= committedOp {
			return (sample.Time - start).Seconds()
		}
	}
	return math.Inf(1)
}

// getMaxArchiveLagS returns the highest age, from start to end, of a committed op that no replica had archived. An op
// counts from the first sample that shows it committed to the first that shows it archived. Without an archive the
// result is NaN.
func (samples *Samples) getMaxArchiveLagS(start, end time.Duration) float64 {
	var merged []StatusSample
	for _, series := range samples.statuses {
		if series[0].HasArchive {
			merged = append(merged, series[:countUpTo(series, end)]...)
		}
	}
	if len(merged) == 0 {
		return math.NaN()
	}
	slices.SortFunc(merged, func(a, b StatusSample) int { return cmp.Compare(a.Time, b.Time) })
	merged = append(merged, StatusSample{Time: end})
	var maxLag time.Duration
	var archivedOp uint64
	oldestIndex := 0
	for index, sample := range merged {
		for oldestIndex < index && merged[oldestIndex].CommitOp <= archivedOp {
			oldestIndex++
		}
		if sample.Time >= start {
			maxLag = max(maxLag, sample.Time-merged[oldestIndex].Time)
		}
		archivedOp = max(archivedOp, sample.ArchivedOp)
	}
	return maxLag.Seconds()
}
