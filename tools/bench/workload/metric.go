package workload

import "strings"

// Metric is the name of a measured quantity.
type Metric string

// The metrics that a criterion can bound.
const (
	MetricLatencyP50Ms                 Metric = "latency_p50_ms"
	MetricLatencyP99Ms                 Metric = "latency_p99_ms"
	MetricLatencyP999Ms                Metric = "latency_p999_ms"
	MetricLatencyMaxMs                 Metric = "latency_max_ms"
	MetricWorstSecondP99Ms             Metric = "worst_second_p99_ms"
	MetricAcknowledgedPerS             Metric = "acknowledged_per_s"
	MetricMinAcknowledgedPerS          Metric = "min_acknowledged_per_s"
	MetricAcknowledgedFraction         Metric = "acknowledged_fraction"
	MetricStallMs                      Metric = "stall_ms"
	MetricNewWriteAcknowledgementCount Metric = "new_write_acknowledgement_count"
	MetricUnservedClientFraction       Metric = "unserved_client_fraction"
	MetricForcedDisconnectCount        Metric = "forced_disconnect_count"
	MetricViewChangeCount              Metric = "view_change_count"
	MetricCheckpointCount              Metric = "checkpoint_count"
	MetricCatchUpS                     Metric = "catch_up_s"
	MetricHoldSuccessFraction          Metric = "hold_success_fraction"
	MetricPeakRSSMiB                   Metric = "peak_rss_mib"
	MetricPeakDiskMiB                  Metric = "peak_disk_mib"
	MetricRSSGrowthRatio               Metric = "rss_growth_ratio"
	MetricRequestsPerPrepare           Metric = "requests_per_prepare"
	MetricServerCPUUsPerRequest        Metric = "server_cpu_us_per_request"
	MetricSchedulingLagP99Ms           Metric = "scheduling_lag_p99_ms"
	MetricFeedLagP99Ms                 Metric = "feed_lag_p99_ms"
	MetricExtraRequestFraction         Metric = "extra_request_fraction"
	MetricStealCPUS                    Metric = "steal_cpu_s"
	MetricClientPacketsPerRequest      Metric = "client_packets_per_request"
	MetricReplicaMessagesPerS          Metric = "replica_messages_per_s"
	MetricArchiveLagMaxS               Metric = "archive_lag_max_s"
	MetricReadLatencyP99Ms             Metric = "read_latency_p99_ms"
	MetricLateExecutionFraction        Metric = "late_execution_fraction"
	MetricDiskBytesPerRequest          Metric = "disk_bytes_per_request"
)

var knownMetrics = []Metric{
	MetricLatencyP50Ms, MetricLatencyP99Ms, MetricLatencyP999Ms, MetricLatencyMaxMs,
	MetricWorstSecondP99Ms, MetricAcknowledgedPerS, MetricMinAcknowledgedPerS,
	MetricAcknowledgedFraction, MetricStallMs, MetricNewWriteAcknowledgementCount,
	MetricUnservedClientFraction, MetricForcedDisconnectCount, MetricViewChangeCount,
	MetricCheckpointCount, MetricCatchUpS, MetricHoldSuccessFraction, MetricPeakRSSMiB,
	MetricPeakDiskMiB, MetricRSSGrowthRatio, MetricRequestsPerPrepare,
	MetricServerCPUUsPerRequest, MetricSchedulingLagP99Ms, MetricFeedLagP99Ms, MetricExtraRequestFraction,
	MetricStealCPUS, MetricClientPacketsPerRequest, MetricReplicaMessagesPerS, MetricArchiveLagMaxS,
	MetricReadLatencyP99Ms, MetricLateExecutionFraction, MetricDiskBytesPerRequest,
}

// IsRequestLatency reports whether the metric is a percentile of the requests' latency.
func (metric Metric) IsRequestLatency() bool {
	return strings.HasPrefix(string(metric), "latency_") || metric == MetricWorstSecondP99Ms
}
