# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: three replicas fail one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x12}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x12}
      - {series: 'packlog_replica_voting{job="packlog", instance="a"}', values: 1x12}
      - {series: 'packlog_replica_voting{job="packlog", instance="b"}', values: 1x8 stale}
      - {series: 'packlog_replica_voting{job="packlog", instance="c"}', values: 1x3 0x8}
      - {series: 'packlog_replica_primary{job="packlog", instance="a"}', values: 1x12}
      - {series: 'packlog_replica_quorum_size{job="packlog", instance="a"}', values: 2x12}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 3m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="PacklogNoSpareReplica"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="PacklogNoMajority"}', value: 1}]

  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1 1 0x7}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1 1 stale}
      - {series: 'packlog_replica_voting{job="packlog", instance="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogOutage"}', value: 1}
          - {labels: '{alertname="PacklogNodeDown"}', value: 1}

  - name: service discovery removes every target
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1 1 stale}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogOutage"}', value: 1}

  - name: a majority votes but nothing is executed
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 0x9}
      - {series: 'packlog_replica_primary{job="packlog", instance="a"}', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogOutage"}', value: 1}
          - {labels: '{alertname="PacklogNodeDown"}', value: 1}

  - name: only the replicas are left
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_build_info{job="packlog", node="replica-0", instance="a"}', values: 1x9}
      - {series: 'packlog_build_info{job="packlog", node="gateway-0", instance="g"}', values: 1 1 stale}
      - {series: 'packlog_ready{job="packlog", instance="g"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogNoGateway"}', value: 1}

  - name: nothing is wrong
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_build_info{job="packlog", node="gateway-0", instance="a"}', values: 1x9}
      - {series: 'packlog_gateway_probe_success{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_archive_lag_seconds{job="packlog", instance="a"}', values: 3x9}
      - {series: 'packlog_replica_table_used{job="packlog", table="tickets", instance="a"}', values: 79x9}
      - {series: 'packlog_replica_table_limit{job="packlog", table="tickets", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_used{job="packlog", table="idempotency_key_bytes", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_table_limit{job="packlog", table="idempotency_key_bytes", instance="a"}', values: 0x9}
      - {series: 'packlog_registry_revision{job="packlog", instance="a"}', values: 4x9}
      - {series: 'packlog_dropped_log_lines_total{job="packlog", instance="a"}', values: 7x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []

  - name: one archive fails
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_archive_error{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_archive_lag_seconds{job="packlog", instance="a"}', values: 0+60x9}
      - {series: 'packlog_replica_archive_lag_seconds{job="packlog", instance="b"}', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogArchiveFailing"}', value: 1}

  - name: every archive hangs
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_archive_lag_seconds{job="packlog", instance="a"}', values: 0+60x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogArchiveFailing"}', value: 1}
          - {labels: '{alertname="PacklogNoArchive"}', value: 1}

  - name: tables fill
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_table_used{job="packlog", table="tickets", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_limit{job="packlog", table="tickets", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_used{job="packlog", table="sessions", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_limit{job="packlog", table="sessions", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_used{job="packlog", table="rejected_key_bytes", instance="a"}', values: 100x9}
      - {series: 'packlog_replica_table_limit{job="packlog", table="rejected_key_bytes", instance="a"}', values: 100x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogTableAlmostFull"}', value: 3}
          - {labels: '{alertname="PacklogTableFull"}', value: 2}

  - name: the cluster's time and one clock are wrong
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_clock_skew_seconds{job="packlog", instance="a"}', values: -60x9}
      - {series: 'packlog_replica_wall_clock_error_seconds{job="packlog", instance="a"}', values: -60x9}
      - {series: 'packlog_replica_clock_skew_seconds{job="packlog", instance="b"}', values: -60x9}
      - {series: 'packlog_replica_wall_clock_error_seconds{job="packlog", instance="b"}', values: 30x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogClockSkew"}', value: 1}
          - {labels: '{alertname="PacklogWrongClock"}', value: 1}

  - name: overload
    interval: 10s
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_gateway_probe_success{job="packlog", instance="a"}', values: 0x9}
      - {series: 'packlog_gateway_pool_used{job="packlog", instance="a"}', values: 90x9}
      - {series: 'packlog_gateway_pool_limit{job="packlog", instance="a"}', values: 100x9}
      - {series: 'packlog_gateway_request_duration_seconds_bucket{job="packlog", le="0.131072", instance="a"}', values: 0+90x40}
      - {series: 'packlog_gateway_request_duration_seconds_bucket{job="packlog", le="+Inf", instance="a"}', values: 0+100x40}
      - {series: 'packlog_gateway_rejected_connections_total{job="packlog", instance="a"}', values: 0+5x40}
      - {series: 'packlog_gateway_overloaded{job="packlog", instance="a"}', values: 1x40}
      - {series: 'packlog_gateway_credential_cost_total{job="packlog", instance="a", credential="bot"}', values: 0+90x40}
      - {series: 'packlog_gateway_credential_cost_total{job="packlog", instance="a", credential="web"}', values: 0+10x40}
      - {series: 'packlog_replica_view_changes_total{job="packlog", instance="a"}', values: 0+1x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="PacklogWritesFail"}', value: 1}
          - {labels: '{alertname="PacklogConnectionLimit"}', value: 1}
          - {labels: '{alertname="PacklogHighLatency"}', value: 1}
          - {labels: '{alertname="PacklogOverloaded"}', value: 1}
          - {labels: '{alertname="PacklogCredentialOverloadsGateway"}', value: 1}
          - {labels: '{alertname="PacklogFrequentViewChanges"}', value: 1}

  - name: disks fail
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_state_hash_mismatch{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_storage_error{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_disk_available_bytes{job="packlog", instance="a"}', values: 1000x9}
      - {series: 'packlog_replica_log_maintenance_error{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_needs_bootstrap{job="packlog", instance="a"}', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogStateHashMismatch"}', value: 1}
          - {labels: '{alertname="PacklogStorageError"}', value: 1}
          - {labels: '{alertname="PacklogDiskAlmostFull"}', value: 1}
          - {labels: '{alertname="PacklogLogNotRecycled"}', value: 1}
          - {labels: '{alertname="PacklogNeedsBootstrap"}', value: 1}

  - name: a node's files are outdated
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_certificate_expiry_timestamp_seconds{job="packlog", instance="a"}', values: 86400x9}
      - {series: 'packlog_registry_revision{job="packlog", instance="a"}', values: 4x9}
      - {series: 'packlog_registry_revision{job="packlog", instance="b"}', values: 5x9}
      - {series: 'packlog_reload_error{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_dropped_log_lines_total{job="packlog", instance="a"}', values: 0+1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogCertificateExpiring"}', value: 1}
          - {labels: '{alertname="PacklogRegistryOutdated"}', value: 1}
          - {labels: '{alertname="PacklogReloadFailing"}', value: 1}
          - {labels: '{alertname="PacklogLogLinesDropped"}', value: 1}

  - name: a standby falls behind
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_standby_lag_seconds{job="packlog", instance="a"}', values: 0+60x9}
      - {series: 'packlog_replica_standby_lag_seconds{job="packlog", instance="b"}', values: 0.1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogStandbyLag"}', value: 1}

  - name: consumers fall behind
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_feed_error{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_feed_consumer_retention_used_percent{job="packlog", instance="a", consumer="x"}', values: 100x9}
      - {series: 'packlog_feed_consumer_retention_used_percent{job="packlog", instance="a", consumer="y"}', values: 100x9}
      - {series: 'packlog_feed_consumer_retention_used_percent{job="packlog", instance="b", consumer="y"}', values: 50x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogConsumerLag"}', value: 2}
          - {labels: '{alertname="PacklogConsumerOffsetLost"}', value: 1}
          - {labels: '{alertname="PacklogFeedError"}', value: 1}

  - name: a gateway is cut off from the primary
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_gateway_forwarding{job="packlog", instance="a"}', values: 1x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PacklogGatewayForwarding"}', value: 1}

  - name: a gateway reaches no admin address
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_gateway_admin_silence_seconds{job="packlog", instance="a"}', values: 0+60x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="PacklogGatewayAdminSilence"}', value: 1}

  - name: an event log is full while its probes succeed
    interval: 1m
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_ready{job="packlog", instance="a"}', values: 1x9}
      - {series: 'packlog_replica_log_full{job="packlog", instance="a"}', values: 0 1x8}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 70s
        exp_samples:
          - {labels: '{alertname="PacklogLogFull"}', value: 1}
