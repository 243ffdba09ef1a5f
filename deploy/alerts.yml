# Prometheus alert rules for packlog. They expect one job per cluster, with a
# name that starts with "packlog". The runbooks are in docs/reference/runbooks.md.
groups:
  - name: packlog
    rules:
      - alert: PacklogOutage
        # A node that is down exports nothing, and service discovery may remove its target.
        expr: |
          count by (job) (up{job=~"packlog.*"}) unless count by (job) (packlog_ready == 1)
          or absent(up{job=~"packlog.*"})
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No node is known to receive results.
          runbook: docs/reference/runbooks.md#no-results

      - alert: PacklogNoGateway
        expr: |
          count by (job) (last_over_time(packlog_build_info{node=~"gateway-.*"}[1d]))
          unless count by (job) (packlog_ready == 1 and on (job, instance) packlog_build_info{node=~"gateway-.*"})
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No standalone gateway receives results.
          runbook: docs/reference/runbooks.md#no-results

      - alert: PacklogWritesFail
        expr: packlog_gateway_probe_success == 0 and packlog_ready == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Test writes through the gateway are refused or take more than 1.5 s.
          runbook: docs/reference/runbooks.md#overload

      - alert: PacklogNeedsBootstrap
        expr: max by (job) (packlog_replica_needs_bootstrap) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The data directories are empty. Unless the cluster is new, do not bootstrap it.
          runbook: docs/reference/runbooks.md#empty-cluster

      - alert: PacklogNoMajority
        expr: |
          sum by (job) (packlog_replica_voting) < max by (job) (packlog_replica_quorum_size)
          or sum by (job) (packlog_replica_primary) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No primary with a majority, so no request is acknowledged.
          runbook: docs/reference/runbooks.md#lost-majority

      - alert: PacklogNoSpareReplica
        expr: sum by (job) (packlog_replica_voting) == max by (job) (packlog_replica_quorum_size)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: One more replica failure stops the cluster.
          runbook: docs/reference/runbooks.md#lost-machine

      - alert: PacklogNodeDown
        expr: up{job=~"packlog.*"} == 0 or packlog_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node is down or not ready.
          runbook: docs/reference/runbooks.md#lost-machine

      - alert: PacklogStateHashMismatch
        expr: packlog_replica_state_hash_mismatch == 1
        labels: {severity: critical}
        annotations:
          summary: Two replicas have different states at the same op.
          runbook: docs/reference/runbooks.md#state-hash-mismatch

      - alert: PacklogStorageError
        expr: packlog_replica_storage_error == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: A full, stalled or damaged disk keeps the replica out of the quorum.
          runbook: docs/reference/runbooks.md#full-disk

      - alert: PacklogLogFull
        # The probes still succeed, so PacklogOutage does not fire.
        expr: packlog_replica_log_full == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The log is full of unarchived events. Appends are refused unless a majority has space.
          runbook: docs/reference/runbooks.md#full-disk

      - alert: PacklogDiskAlmostFull
        # The log grows until retention_bytes, so a trend alone is no problem.
        expr: packlog_replica_disk_available_bytes < 0.1 * packlog_replica_disk_used_bytes or packlog_replica_disk_available_bytes < 2^30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The data file system is almost full.
          runbook: docs/reference/runbooks.md#full-disk

      - alert: PacklogLogNotRecycled
        expr: packlog_replica_log_maintenance_error == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The log cannot be recycled, so it grows.
          runbook: docs/reference/runbooks.md#full-disk

      - alert: PacklogArchiveFailing
        expr: packlog_replica_archive_error == 1 or packlog_replica_archive_lag_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica's archive fails or lags, so its log grows.
          runbook: docs/reference/runbooks.md#the-archive-fails-or-lags

      - alert: PacklogNoArchive
        expr: min by (job) (packlog_replica_archive_lag_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: No replica has archived the last 5 minutes, so a restore would lack them.
          runbook: docs/reference/runbooks.md#the-archive-fails-or-lags

      - alert: PacklogTableAlmostFull
        expr: max by (job, table) (packlog_replica_table_used / (packlog_replica_table_limit > 0)) >= 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replicated table is at least 80% full.
          runbook: docs/reference/runbooks.md#a-table-is-full

      - alert: PacklogTableFull
        # The excluded tables refuse no request when they are full.
        expr: |
          max by (job, table) (
            packlog_replica_table_used{table!~"sessions|reply_cache_bytes"}
            / (packlog_replica_table_limit > 0)
          ) >= 0.98
        labels: {severity: critical}
        annotations:
          summary: A replicated table refuses writes, or soon will.
          runbook: docs/reference/runbooks.md#a-table-is-full

      - alert: PacklogStandbyLag
        expr: packlog_replica_standby_lag_seconds > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replica of the standby region is behind, so a promotion may lose more requests.
          runbook: docs/reference/runbooks.md#a-standby-lags

      - alert: PacklogConsumerLag
        expr: min by (job, consumer) (packlog_feed_consumer_retention_used_percent) >= 50
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: A consumer of the change feed is behind by half of the retained changes.
          runbook: docs/reference/runbooks.md#a-consumer-lags

      - alert: PacklogConsumerOffsetLost
        expr: min by (job, consumer) (packlog_feed_consumer_retention_used_percent) == 100
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No replica retains the consumer's next change.
          runbook: docs/reference/runbooks.md#a-consumer-lags

      - alert: PacklogFeedError
        expr: packlog_feed_error == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica cannot store its change feed.
          runbook: docs/reference/runbooks.md#full-disk

      - alert: PacklogClockSkew
        expr: max by (job) (abs(packlog_replica_clock_skew_seconds)) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The clocks of a majority differ from the cluster's time.
          runbook: docs/reference/runbooks.md#the-cluster-time-is-wrong

      - alert: PacklogWrongClock
        expr: |
          abs(packlog_replica_wall_clock_error_seconds) > 5
          and abs(packlog_replica_wall_clock_error_seconds - packlog_replica_clock_skew_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The machine's clock differs from the other replicas' clocks.
          runbook: docs/reference/runbooks.md#the-cluster-time-is-wrong

      - alert: PacklogGatewayForwarding
        expr: packlog_gateway_forwarding == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway reaches the primary only through a backup.
          runbook: docs/reference/runbooks.md#a-gateway-does-not-reach-the-primary

      - alert: PacklogGatewayAdminSilence
        expr: packlog_gateway_admin_silence_seconds > 5
        labels: {severity: critical}
        annotations:
          summary: The gateway reaches no admin address, so it has no maps, lists, feed or revocations.
          runbook: docs/reference/runbooks.md#a-gateway-does-not-reach-the-primary

      - alert: PacklogConnectionLimit
        expr: packlog_gateway_pool_used >= 0.9 * packlog_gateway_pool_limit
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The gateway uses at least 90% of one kind of its connections.
          runbook: docs/reference/runbooks.md#overload

      - alert: PacklogHighLatency
        expr: histogram_quantile(0.99, sum by (job, le) (rate(packlog_gateway_request_duration_seconds_bucket[1m]))) > 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The p99 at the gateways is above 100 ms.
          runbook: docs/reference/runbooks.md#overload

      - alert: PacklogOverloaded
        expr: rate(packlog_gateway_refusals_total[1m]) > 0 or rate(packlog_gateway_rejected_connections_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The gateway refuses requests or connections.
          runbook: docs/reference/runbooks.md#overload

      - alert: PacklogCredentialOverloadsGateway
        expr: |
          sum by (job, credential) (rate(packlog_gateway_credential_cost_total[1m]))
            / on (job) group_left sum by (job) (rate(packlog_gateway_credential_cost_total[1m])) > 0.2
          and on (job) max_over_time(packlog_gateway_overloaded[30s]) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Requests wait in an overload, and credential {{ $labels.credential }} causes over a fifth of the work.
          runbook: docs/reference/runbooks.md#overload

      - alert: PacklogFrequentViewChanges
        expr: max by (job) (increase(packlog_replica_view_changes_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: The primary changes repeatedly. Check the network and the disks.
          runbook: docs/reference/runbooks.md#view-changes-without-a-failure

      - alert: PacklogCertificateExpiring
        expr: packlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The node's certificate expires within 30 days.
          runbook: docs/reference/runbooks.md#renew-certificates

      - alert: PacklogRegistryOutdated
        expr: packlog_registry_revision < on (job) group_left max by (job) (packlog_registry_revision)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has an old registry, so it may accept revoked credentials.
          runbook: docs/reference/runbooks.md#revoke-a-credential

      - alert: PacklogReloadFailing
        expr: packlog_reload_error == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node ignores a changed cluster or credential file, and could not start with it.
          runbook: docs/reference/runbooks.md#a-file-is-not-reloaded

      - alert: PacklogLogLinesDropped
        expr: increase(packlog_dropped_log_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node's standard error is closed or blocked.
          runbook: docs/reference/runbooks.md#log-lines-are-dropped
