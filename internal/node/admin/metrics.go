package admin

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// newMetricsHandler converts one status snapshot per scrape, so the data path
// updates only its own plain counters.
func newMetricsHandler(collector statusCollector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector,
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type statusCollector struct {
	getStatus     func() *NodeStatus
	replicaCount  int
	getResultName func(firstByte uint8) string
}

// Describe sends nothing, because the set of metrics depends on the status.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status, writer := c.getStatus(), metricWriter(output)
	writer.writeValue(prometheus.GaugeValue, "build_info", "Always 1; the labels identify the node.", 1,
		prometheus.Labels{"version": status.Version, "node": status.Node.String(),
			"cluster_id": status.ClusterID.String()})
	writer.writeFlag("ready", "1 if the node is ready for traffic.", status.GetUnreadyReason() == "")
	if !status.CertificateExpiry.IsZero() {
		writer.writeGauge("certificate_expiry_timestamp_seconds", "End of the validity of the node's certificate.",
			uint64(status.CertificateExpiry.Unix()))
	}
	if status.Registry != nil {
		writer.writeGauge("registry_revision", "Revision of the registry in effect.", status.Registry.Revision)
	}
	writer.writeFlag("reload_error", "1 while the cluster file or the credentials cannot be loaded.",
		status.ReloadError != "")
	writer.writeCounter("dropped_log_lines_total", "Log lines that standard error did not take.",
		status.DroppedLogLineCount)
	writer.writeFlag("gateway_probe_success", "1 if a test write through the gateway was executed in time.",
		status.Probe != nil && status.Probe.Error == "")
	writer.writeSeconds("gateway_admin_silence_seconds",
		"Time for which a standalone gateway has reached a primary, but no admin address.", status.AdminSilenceSeconds)
	for _, pool := range status.ConnectionPools {
		labels := prometheus.Labels{"pool": pool.Name}
		writer.writeValue(prometheus.GaugeValue, "gateway_pool_used", "Open connections.", uint64(pool.Used), labels)
		writer.writeValue(prometheus.GaugeValue, "gateway_pool_limit", "Connection limit.", uint64(pool.Limit), labels)
	}
	writer.writeCounter("gateway_http_handshakes_total", "Completed TLS handshakes of the HTTP API.",
		status.HTTP.HandshakeCount)
	writer.writeFlag("gateway_http_handshake_overloaded", "1 while those handshakes overload the node.",
		status.HTTP.HasHandshakeOverload)
	writer.writeCounter("gateway_http_abandoned_connections_total", "HTTP connections closed during a request.",
		status.HTTP.AbandonedCount)
	writer.writeGatewayMetrics(&status.Gateway, c.getResultName)
	if status.Replica != nil {
		writer.writeGauge("replica_quorum_size", "Replicas that a commit needs.",
			uint64(getVoterCount(status.Replica, c.replicaCount)/2+1))
		writer.writeGauge("replica_membership_epoch", "Changes of the members.", status.Replica.Membership.Epoch)
		writer.writeFlag("replica_learner", "1 if the replica is a learner.", status.Replica.IsLearner)
		writer.writeGauge("replica_disk_used_bytes", "Size of the data directory.", uint64(status.Disk.UsedBytes))
		writer.writeGauge("replica_disk_available_bytes", "Free space of the data file system.",
			uint64(status.Disk.AvailableBytes))
		writer.writeReplicaMetrics(status.Replica)
		writer.writeFeedMetrics(&status.Replica.Feed)
	}
}

type metricWriter chan<- prometheus.Metric

func (w metricWriter) writeReplicaMetrics(status *replica.Status) {
	w.writeFlag("replica_primary", "1 on the primary.", status.IsPrimary)
	w.writeFlag("replica_verified", "1 once the replica's disk is known to be current.", status.IsVerified)
	w.writeFlag("replica_voting", "1 if the replica is verified, hears the primary and can write.", isVoting(status))
	w.writeFlag("replica_storage_error", "1 while a storage error keeps the replica out of the quorum.",
		status.StorageError != "")
	w.writeFlag("replica_state_hash_mismatch", "1 if a peer reported another state hash for the same op.",
		status.HasStateHashMismatch)
	w.writeFlag("replica_log_maintenance_error", "1 while log segments cannot be recycled or prepared.",
		status.LogMaintenanceError != "")
	w.writeFlag("replica_log_full", "1 while unarchived events keep the log over its disk limit.", status.IsLogFull)
	w.writeFlag("replica_needs_bootstrap", "1 while this replica and its peers are empty.", status.NeedsBootstrap)
	w.writeFlag("replica_archive_error", "1 while the log cannot be archived, or after a gap in the archive.",
		status.ArchiveError != "" || status.ArchiveGap != "" || hasRefillFailed(status))
	w.writeSeconds("replica_archive_lag_seconds", "Age of the oldest committed op that is not archived.",
		status.ArchiveLagSeconds)
	w.writeSeconds("replica_standby_lag_seconds", "On a standby, the time since it last had every committed op.",
		status.StandbyLagSeconds)
	w.writeSeconds("replica_clock_skew_seconds", "Wall clocks of a majority minus the cluster's time.",
		status.ClockSkewSeconds)
	w.writeSeconds("replica_wall_clock_error_seconds", "This wall clock minus the cluster's time.",
		status.WallClockErrorSeconds)
	w.writeGauge("replica_retention_bytes", "Log size that this replica keeps.", uint64(status.RetentionBytes))
	for _, table := range status.Tables {
		labels := prometheus.Labels{"table": table.Name}
		w.writeValue(prometheus.GaugeValue, "replica_table_used", "Entries or bytes in a replicated table.",
			table.Used, labels)
		w.writeValue(prometheus.GaugeValue, "replica_table_limit", "Limit of a replicated table.", table.Limit, labels)
	}
	w.writeGauge("replica_archived_op", "Last op in this replica's archive.", status.ArchivedOp)
	w.writeGauge("replica_view", "Current view number.", status.View)
	w.writeGauge("replica_oldest_op", "Oldest op in the retained log.", status.OldestOp)
	w.writeGauge("replica_head_op", "Newest op in the log.", status.HeadOp)
	w.writeGauge("replica_commit_op", "Newest op known to be committed.", status.CommitOp)
	w.writeGauge("replica_applied_op", "Newest executed op.", status.AppliedOp)
	w.writeGauge("replica_lag_bytes", "Decoded log that a peer has executed and this replica has not.", status.LagBytes)
	w.writeGauge("replica_checkpoint_op", "Op of the latest checkpoint.", status.CheckpointOp)
	w.writeGauge("replica_connected_peers", "Other voters with an open link.", uint64(status.ConnectedPeerCount))
	w.writeGauge("replica_sessions", "Live client sessions.", status.SessionCount)
	w.writeCounter("replica_view_changes_total", "View changes.", status.ViewChangeCount)
	w.writeCounter("replica_checkpoints_total", "Completed checkpoints.", status.CheckpointCount)
	w.writeCounter("replica_state_transfers_total", "Checkpoints installed from a peer.", status.StateTransferCount)
	w.writeCounter("replica_rollbacks_total",
		"Replays from the checkpoint after a view change discarded executed prepares.", status.RollbackCount)
	w.writeCounter("replica_prepares_total", "Executed prepares.", status.PrepareCount)
	w.writeCounter("replica_requests_total", "Executed requests.", status.RequestCount)
	w.writeCounter("replica_events_total", "Executed events.", status.EventCount)
	w.writeCounter("replica_duplicate_requests_total", "Requests answered from the reply cache.", status.DuplicateCount)
	w.writeHistogram("replica_queue_delay_seconds", "Time from a pack's arrival at the primary to its prepare.",
		&status.QueueDelay)
	w.writeHistogram("replica_sync_duration_seconds", "Duration of one log write and sync.", &status.SyncLatency)
	w.writeHistogram("replica_commit_duration_seconds", "Time from the creation of a prepare to its commit.",
		&status.CommitLatency)
	w.writeHistogram("replica_execution_duration_seconds",
		"Time from the start of the execution of a prepare to its results.", &status.ExecutionLatency)
}

func (w metricWriter) writeGatewayMetrics(statistics *gateway.Statistics, getResultName func(uint8) string) {
	w.writeFlag("gateway_has_primary", "1 if the gateway reaches a primary.", statistics.HasPrimary)
	w.writeFlag("gateway_forwarding", "1 while the gateway reaches the primary only through a backup.",
		statistics.IsForwarding)
	w.writeGauge("gateway_connections", "Open client connections.", uint64(statistics.ConnectionCount))
	w.writeGauge("gateway_waiting_clients", "Connections that wait for a turn.",
		uint64(statistics.WaitingClientCount))
	w.writeGauge("gateway_queue_bytes", "Requests that wait for their first transmission.",
		uint64(statistics.QueueBytes))
	w.writeGauge("gateway_in_flight_bytes", "Packs that are sent and unanswered.", uint64(statistics.InFlightBytes))
	w.writeCounter("gateway_accepted_connections_total", "Accepted client connections.",
		statistics.AcceptedConnectionCount)
	w.writeCounter("gateway_rejected_connections_total", "Connections closed at a connection limit.",
		statistics.RejectedConnectionCount)
	w.writeCounter("gateway_authentication_failures_total", "Connections closed for their credential.",
		statistics.AuthenticationFailureCount)
	w.writeCounter("gateway_malformed_frames_total", "Connections closed for a malformed frame.",
		statistics.MalformedFrameCount)
	w.writeCounter("gateway_forced_disconnects_total", "Connections closed with an error frame, for any reason.",
		statistics.ForcedDisconnectCount)
	w.writeCounter("gateway_requests_total", "Packed requests.", statistics.RequestCount)
	w.writeCounter("gateway_pauses_total", "Times that an overload paused a client.", statistics.PauseCount)
	w.writeCounter("gateway_refusals_total", "Requests refused in an overload.", statistics.RefusalCount)
	w.writeCounter("gateway_abandoned_requests_total", "Requests dropped because their callers had given up.",
		statistics.AbandonedCount)
	w.writeCounter("gateway_packs_total", "Built packs.", statistics.PackCount)
	w.writeCounter("gateway_resent_packs_total", "Packs sent again.", statistics.ResentPackCount)
	w.writeCounter("gateway_pack_bytes_total", "Size of the built packs after compression.",
		statistics.PackEncodedBytes)
	w.writeStatusCounters("gateway_replies_total", "Replies by request status.",
		statistics.ReplyCounts[:], func(status uint8) string { return multibatch.Status(status).String() })
	if getResultName != nil {
		w.writeStatusCounters("gateway_results_total", "Results of applied events by status.",
			statistics.ResultCounts[:], getResultName)
	}
	w.writeHistogram("gateway_queue_delay_seconds", "Time from a request's arrival to its first transmission.",
		&statistics.QueueDelay)
	w.writeHistogram("gateway_request_duration_seconds", "Time from a request's arrival to its result.",
		&statistics.Latency)
	w.writeStageMetrics(&statistics.Stages)
	w.writeFlag("gateway_overloaded", "1 while requests have been queueing for seconds.", statistics.IsOverloaded)
	for name, counts := range statistics.Credentials {
		w.writeCredentialMetrics(prometheus.Labels{"credential": name}, counts)
	}
}

func (w metricWriter) writeCredentialMetrics(labels prometheus.Labels, counts gateway.CredentialCounts) {
	writeCounter := func(name, help string, value float64) {
		w <- prometheus.MustNewConstMetric(newDescription(name, help, labels), prometheus.CounterValue, value)
	}
	writeCounter("gateway_credential_requests_total", "Packed requests.", float64(counts.RequestCount))
	writeCounter("gateway_credential_cost_total", "Estimated work of the packed requests.", float64(counts.Cost))
	writeCounter("gateway_credential_refusals_total", "Requests refused by the gateway.", float64(counts.RefusalCount))
	writeCounter("gateway_credential_wait_seconds_total", "Time that requests have waited for a turn.",
		counts.WaitSeconds)
}

// writeStatusCounters writes one series per name of a status that has occurred.
func (w metricWriter) writeStatusCounters(name, help string, counts []uint64, getStatusName func(uint8) string) {
	countsByName := map[string]uint64{}
	for status, count := range counts {
		if count > 0 {
			countsByName[strings.ToValidUTF8(getStatusName(uint8(status)), "?")] += count
		}
	}
	for statusName, count := range countsByName {
		w.writeValue(prometheus.CounterValue, name, help, count, prometheus.Labels{"status": statusName})
	}
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	var value uint64
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value)
}

func (w metricWriter) writeGauge(name, help string, value uint64) {
	w.writeValue(prometheus.GaugeValue, name, help, value, nil)
}

func (w metricWriter) writeSeconds(name, help string, seconds float64) {
	w <- prometheus.MustNewConstMetric(newDescription(name, help, nil), prometheus.GaugeValue, seconds)
}

func (w metricWriter) writeCounter(name, help string, value uint64) {
	w.writeValue(prometheus.CounterValue, name, help, value, nil)
}

func (w metricWriter) writeValue(
	valueType prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels,
) {
	w <- prometheus.MustNewConstMetric(newDescription(name, help, labels), valueType, float64(value))
}

func (w metricWriter) writeStageMetrics(statistics *metrics.StageStatistics) {
	for stage := range metrics.StageCount {
		labels := prometheus.Labels{"stage": stage.String()}
		description := newDescription("gateway_stage_seconds_total", "Time that requests have spent in each stage.",
			labels)
		w <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, statistics.SumSeconds[stage])
		w.writeLabeledHistogram("gateway_latency_by_stage_seconds", "Latency of requests by their longest stage.",
			&statistics.Latencies[stage], labels)
	}
}

func (w metricWriter) writeHistogram(name, help string, histogram *metrics.Histogram) {
	w.writeLabeledHistogram(name, help, histogram, nil)
}

func (w metricWriter) writeLabeledHistogram(name, help string, histogram *metrics.Histogram, labels prometheus.Labels) {
	buckets := map[float64]uint64{}
	var cumulativeCount uint64
	for index, count := range histogram.Counts[:metrics.BucketCount-1] {
		cumulativeCount += count
		buckets[metrics.GetUpperBound(index).Seconds()] = cumulativeCount
	}
	w <- prometheus.MustNewConstHistogram(newDescription(name, help, labels), histogram.GetCount(),
		histogram.SumSeconds, buckets)
}

func newDescription(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("packlog_"+name, help, nil, labels)
}
