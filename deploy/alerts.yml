# Prometheus alert rules for packlog. They expect one job per cluster, with a
# name that starts with "packlog". The runbooks are in docs/operations.md.
groups:
  - name: packlog
    rules:
      - alert: PacklogNoMajority
        expr: |
          sum by (job) (packlog_replica_voting) < max by (job) (packlog_replica_quorum_size)
          or sum by (job) (packlog_replica_primary) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: No primary with a majority, so no request is acknowledged.
          runbook: docs/operations.md#lost-majority

      - alert: PacklogNoSpareReplica
        expr: sum by (job) (packlog_replica_voting) == max by (job) (packlog_replica_quorum_size)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: One more replica failure stops the cluster.
          runbook: docs/operations.md#lost-machine

      - alert: PacklogNodeDown
        expr: up{job=~"packlog.*"} == 0 or packlog_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node is down or not ready.
          runbook: docs/operations.md#lost-machine

      - alert: PacklogStateHashMismatch
        expr: packlog_replica_state_hash_mismatch == 1
        labels: {severity: critical}
        annotations:
          summary: Two replicas have different states at the same op.
          runbook: docs/operations.md#state-hash-mismatch

      - alert: PacklogStorageError
        expr: packlog_replica_storage_error == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: A full or damaged disk keeps the replica out of the quorum.
          runbook: docs/operations.md#full-disk

      - alert: PacklogDiskAlmostFull
        # The log grows until retention_bytes, so a trend alone is no problem.
        expr: packlog_replica_disk_available_bytes < 0.1 * packlog_replica_disk_used_bytes or packlog_replica_disk_available_bytes < 2^30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The data file system is almost full.
          runbook: docs/operations.md#full-disk

      - alert: PacklogHighLatency
        expr: histogram_quantile(0.99, sum by (job, le) (rate(packlog_gateway_request_duration_seconds_bucket[1m]))) > 0.1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The p99 at the gateways is above 100 ms.
          runbook: docs/operations.md#overload

      - alert: PacklogOverloaded
        expr: rate(packlog_gateway_refusals_total[1m]) > 0 or rate(packlog_gateway_rejected_connections_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The gateway refuses requests or connections.
          runbook: docs/operations.md#overload

      - alert: PacklogFrequentViewChanges
        expr: max by (job) (increase(packlog_replica_view_changes_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: The primary changes repeatedly. Check the network and the disks.
          runbook: docs/operations.md#overload

      - alert: PacklogCertificateExpiring
        expr: packlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The node's certificate expires within 30 days.
          runbook: docs/operations.md#renew-certificates
