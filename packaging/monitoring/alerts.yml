# Prometheus alert rules for slotkv. operations.md has a row for each alert.
# Each cluster is one scrape job, and its name starts with "slotkv".
groups:
  - name: slotkv
    rules:
      - alert: SlotkvSlotsUnavailable
        # The median ignores the view of a node that is itself cut off.
        expr: quantile by (job) (0.5, slotkv_cluster_slots{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} slots of {{ $labels.job }} are unavailable"}
      - alert: SlotkvSlotsDegraded
        expr: quantile by (job) (0.5, slotkv_cluster_slots{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} slots of {{ $labels.job }} have only two voters"}
      - alert: SlotkvReconfigurationStuck
        expr: quantile by (job) (0.5, slotkv_cluster_slots{state="reconfiguring"}) > 0
          and max by (job) (changes(slotkv_map_version[1m])) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} slots of {{ $labels.job }} cannot finish a reconfiguration"}
      - alert: SlotkvRackRuleViolated
        expr: max by (job) (slotkv_cluster_rack_violations) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} slots have too many voters in one rack"}
      - alert: SlotkvNodeDown
        expr: up{job=~"slotkv.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes"}
      - alert: SlotkvNodeStalled
        expr: slotkv_healthy == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "A core or the disk of {{ $labels.instance }} has stalled"}
      - alert: SlotkvNodeImpaired
        expr: slotkv_impaired == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is suspended or refuses puts: {{ $labels.cause }}"}
      - alert: SlotkvNodeNotReady
        expr: slotkv_ready == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has not joined its cluster"}
      - alert: SlotkvNodeRestarting
        expr: resets(slotkv_core_tasks_total{core="0"}[30m]) >= 3
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} restarted {{ $value }} times in 30 minutes"}
      - alert: SlotkvEtcdUnavailable
        expr: avg by (job) (slotkv_metadata_available) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No slot of {{ $labels.job }} can fail over without etcd"}
      - alert: SlotkvEtcdNotRedundant
        expr: max by (job) (slotkv_metadata_at_risk) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The etcd of {{ $labels.job }} has a dead member or an expiring certificate, or needs one host"}
      - alert: SlotkvWritesRefused
        expr: rate(slotkv_refusals_total{reason=~"disk_full|index_full"}[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses puts: {{ $labels.reason }}"}
      - alert: SlotkvRequestsRefused
        expr: rate(slotkv_refusals_total{reason=~"overload|unavailable|connection_limit"}[2m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses requests: {{ $labels.reason }}"}
      - alert: SlotkvDiskNearlyFull
        expr: slotkv_fullest_partition_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A partition of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"}
      - alert: SlotkvFileSystemTooSmall
        expr: slotkv_file_system_available_bytes < 0.05 * slotkv_disk_capacity_bytes
          and slotkv_file_system_available_bytes + slotkv_disk_used_bytes < 0.9 * slotkv_disk_capacity_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The file system of {{ $labels.instance }} fills before its disk limit"}
      - alert: SlotkvIndexNearlyFull
        expr: slotkv_fullest_index_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The index of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"}
      - alert: SlotkvConnectionsNearLimit
        expr: slotkv_connections / slotkv_connections_limit > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is near its limit of connections"}
      - alert: SlotkvSlowReads
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(slotkv_request_duration_seconds_bucket{type!="write"}[5m]))) > 0.002
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The read p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}"}
      - alert: SlotkvSlowWrites
        expr: histogram_quantile(0.99, rate(slotkv_request_duration_seconds_bucket{type="write"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The write p99 of {{ $labels.instance }} is {{ $value | humanizeDuration }}"}
      - alert: SlotkvCoreSaturated
        expr: max by (job, instance) (rate(slotkv_core_busy_seconds_total[5m])) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A core of {{ $labels.instance }} is saturated"}
      - alert: SlotkvCleanerBehind
        expr: avg_over_time(slotkv_cleaner_urgency_ratio[5m]) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The cleaner of {{ $labels.instance }} slows puts down"}
      - alert: SlotkvReplicationLag
        expr: slotkv_replication_lag_entries{role="voter"} > 100000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The voters of {{ $labels.instance }} are {{ $value }} entries behind"}
      - alert: SlotkvCorruptionFound
        # Recovery finds corruption before the first scrape, so a young process counts from zero.
        expr: increase(slotkv_damaged_replicas_total[1h]) > 0
          or (slotkv_damaged_replicas_total > 0 and slotkv_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} returned corrupt data"}
      - alert: SlotkvWallClockWrong
        expr: slotkv_wall_clock_wrong == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The wall clock of {{ $labels.instance }} disagrees with its peers"}
      - alert: SlotkvScrubOverdue
        expr: slotkv_uptime_seconds > 2 * slotkv_scrub_period_seconds * (slotkv_scrub_passes_total + 1)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} scrubs at less than half the configured rate"}
      - alert: SlotkvCertificateExpiring
        expr: (slotkv_tls_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 14 days"}
      - alert: SlotkvAccessFailures
        expr: rate(slotkv_access_failures_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses clients: {{ $labels.reason }}"}
