# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: three replicas fail one after the other
    interval: 1m
    input_series:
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

  - name: every other rule fires
    interval: 10s
    input_series:
      - {series: 'up{job="packlog", instance="a"}', values: 0x30}
      - {series: 'packlog_replica_state_hash_mismatch{job="packlog"}', values: 1x30}
      - {series: 'packlog_replica_storage_error{job="packlog"}', values: 1x30}
      - {series: 'packlog_replica_disk_available_bytes{job="packlog"}', values: 1000x30}
      - {series: 'packlog_gateway_request_duration_seconds_bucket{job="packlog", le="0.131072"}', values: 0+90x30}
      - {series: 'packlog_gateway_request_duration_seconds_bucket{job="packlog", le="+Inf"}', values: 0+100x30}
      - {series: 'packlog_gateway_refusals_total{job="packlog"}', values: 0+5x30}
      - {series: 'packlog_replica_view_changes_total{job="packlog"}', values: 0+1x30}
      - {series: 'packlog_certificate_expiry_timestamp_seconds{job="packlog"}', values: 86400x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 4m
        exp_samples: [{labels: '{}', value: 8}]
