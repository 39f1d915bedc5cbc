# For `promtool test rules`. The instance "good" stays within every limit; "bad" exceeds each.
rule_files: [../../packaging/monitoring/alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - {series: 'slotkv_cluster_slots{job="slotkv-good",instance="good",state="unavailable"}', values: 0x90}
      - {series: 'slotkv_cluster_slots{job="slotkv-bad",instance="bad",state="unavailable"}', values: 5x90}
      - {series: 'slotkv_cluster_slots{job="slotkv-good",instance="good",state="degraded"}', values: 0x90}
      - {series: 'slotkv_cluster_slots{job="slotkv-bad",instance="bad",state="degraded"}', values: 5x90}
      - {series: 'slotkv_cluster_slots{job="slotkv-good",instance="good",state="reconfiguring"}', values: 5x90}
      - {series: 'slotkv_cluster_slots{job="slotkv-bad",instance="bad",state="reconfiguring"}', values: 5x90}
      - {series: 'slotkv_map_version{job="slotkv-good",instance="good"}', values: 1+1x90}
      - {series: 'slotkv_map_version{job="slotkv-bad",instance="bad"}', values: 7x90}
      - {series: 'up{job="slotkv-good",instance="good"}', values: 1x90}
      - {series: 'up{job="slotkv-bad",instance="bad"}', values: 0x90}
      - {series: 'slotkv_healthy{job="slotkv-good",instance="good"}', values: 1x90}
      - {series: 'slotkv_healthy{job="slotkv-bad",instance="bad"}', values: 0x90}
      - {series: 'slotkv_ready{job="slotkv-good",instance="good"}', values: 0x20 1x70}
      - {series: 'slotkv_ready{job="slotkv-bad",instance="bad"}', values: 0x90}
      - {series: 'slotkv_core_tasks_total{job="slotkv-good",instance="good",core="0"}', values: 1+9x70 1+9x20}
      - {series: 'slotkv_core_tasks_total{job="slotkv-bad",instance="bad",core="0"}', values: 1+9x65 1 9 1 9 1 9+9x20}
      - {series: 'slotkv_metadata_available{job="slotkv-good",instance="good"}', values: 1x90}
      - {series: 'slotkv_metadata_available{job="slotkv-bad",instance="bad"}', values: 0x90}
      - {series: 'slotkv_refusals_total{job="slotkv-good",instance="good",reason="disk_full"}', values: 3x90}
      - {series: 'slotkv_refusals_total{job="slotkv-bad",instance="bad",reason="disk_full"}', values: 0+1x90}
      - {series: 'slotkv_refusals_total{job="slotkv-good",instance="good",reason="overload"}', values: 0+30x90}
      - {series: 'slotkv_refusals_total{job="slotkv-bad",instance="bad",reason="overload"}', values: 0+600x90}
      - {series: 'slotkv_fullest_partition_ratio{job="slotkv-good",instance="good"}', values: 0.8x90}
      - {series: 'slotkv_fullest_partition_ratio{job="slotkv-bad",instance="bad"}', values: 0.9x90}
      - {series: 'slotkv_disk_capacity_bytes{job="slotkv-good",instance="good"}', values: 1000x90}
      - {series: 'slotkv_disk_capacity_bytes{job="slotkv-bad",instance="bad"}', values: 1000x90}
      - {series: 'slotkv_disk_used_bytes{job="slotkv-good",instance="good"}', values: 950x90}
      - {series: 'slotkv_disk_used_bytes{job="slotkv-bad",instance="bad"}', values: 500x90}
      - {series: 'slotkv_file_system_available_bytes{job="slotkv-good",instance="good"}', values: 10x90}
      - {series: 'slotkv_file_system_available_bytes{job="slotkv-bad",instance="bad"}', values: 10x90}
      - {series: 'slotkv_fullest_index_ratio{job="slotkv-good",instance="good"}', values: 0.8x90}
      - {series: 'slotkv_fullest_index_ratio{job="slotkv-bad",instance="bad"}', values: 0.9x90}
      - {series: 'slotkv_connections{job="slotkv-good",instance="good"}', values: 80x90}
      - {series: 'slotkv_connections{job="slotkv-bad",instance="bad"}', values: 95x90}
      - {series: 'slotkv_connections_limit{job="slotkv-good",instance="good"}', values: 100x90}
      - {series: 'slotkv_connections_limit{job="slotkv-bad",instance="bad"}', values: 100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="flash_read",le="0.001024"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="flash_read",le="0.001024"}', values: 0+50x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="flash_read",le="0.004096"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="flash_read",le="0.004096"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="flash_read",le="+Inf"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="flash_read",le="+Inf"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="write",le="0.065536"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="write",le="0.065536"}', values: 0+50x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="write",le="0.262144"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="write",le="0.262144"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-good",instance="good",type="write",le="+Inf"}', values: 0+100x90}
      - {series: 'slotkv_request_duration_seconds_bucket{job="slotkv-bad",instance="bad",type="write",le="+Inf"}', values: 0+100x90}
      - {series: 'slotkv_core_busy_seconds_total{job="slotkv-good",instance="good",core="0"}', values: 0+50x90}
      - {series: 'slotkv_core_busy_seconds_total{job="slotkv-bad",instance="bad",core="0"}', values: 0+58x90}
      - {series: 'slotkv_cleaner_urgency_ratio{job="slotkv-good",instance="good"}', values: 0.4x90}
      - {series: 'slotkv_cleaner_urgency_ratio{job="slotkv-bad",instance="bad"}', values: 0.6x90}
      - {series: 'slotkv_replication_lag_entries{job="slotkv-good",instance="good",role="voter"}', values: 900x90}
      - {series: 'slotkv_replication_lag_entries{job="slotkv-bad",instance="bad",role="voter"}', values: 200000x90}
      - {series: 'slotkv_damaged_replicas_total{job="slotkv-good",instance="good"}', values: 2x90}
      - {series: 'slotkv_damaged_replicas_total{job="slotkv-bad",instance="bad"}', values: 0x60 1x30}
      - {series: 'slotkv_uptime_seconds{job="slotkv-good",instance="good"}', values: 9000+60x90}
      - {series: 'slotkv_uptime_seconds{job="slotkv-bad",instance="bad"}', values: 9000+60x90}
      - {series: 'slotkv_scrub_period_seconds{job="slotkv-good",instance="good"}', values: 1000x90}
      - {series: 'slotkv_scrub_period_seconds{job="slotkv-bad",instance="bad"}', values: 1000x90}
      - {series: 'slotkv_scrub_passes_total{job="slotkv-good",instance="good"}', values: 9x90}
      - {series: 'slotkv_scrub_passes_total{job="slotkv-bad",instance="bad"}', values: 1x90}
      - {series: 'slotkv_tls_certificate_expiry_timestamp_seconds{job="slotkv-good",instance="good"}', values: 0x90}
      - {series: 'slotkv_tls_certificate_expiry_timestamp_seconds{job="slotkv-bad",instance="bad"}', values: 900000x90}
      - {series: 'slotkv_access_failures_total{job="slotkv-good",instance="good",reason="password"}', values: 0+6x90}
      - {series: 'slotkv_access_failures_total{job="slotkv-bad",instance="bad",reason="password"}', values: 0+600x90}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="SlotkvSlotsUnavailable",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvSlotsDegraded",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvReconfigurationStuck",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvNodeDown",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvNodeStalled",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvNodeNotReady",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvNodeRestarting",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvEtcdUnavailable",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvWritesRefused",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvRequestsRefused",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvDiskNearlyFull",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvFileSystemTooSmall",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvIndexNearlyFull",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvConnectionsNearLimit",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvSlowReads",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvSlowWrites",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvCoreSaturated",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvCleanerBehind",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvReplicationLag",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvCorruptionFound",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvScrubOverdue",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvCertificateExpiring",job="slotkv-bad"}', value: 1}
          - {labels: '{alertname="SlotkvAccessFailures",job="slotkv-bad"}', value: 1}
  # A restart of one minute, and one node's view from behind a partition, raise nothing.
  - interval: 1m
    input_series:
      - {series: 'up{job="slotkv",instance="a"}', values: 1 1 0 1 1 1}
      - {series: 'slotkv_cluster_slots{job="slotkv",instance="a",state="unavailable"}', values: 0x5}
      - {series: 'slotkv_cluster_slots{job="slotkv",instance="b",state="unavailable"}', values: 0x5}
      - {series: 'slotkv_cluster_slots{job="slotkv",instance="c",state="unavailable"}', values: 9x5}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m, exp_samples: []}
