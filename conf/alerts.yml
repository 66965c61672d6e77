# Prometheus alert rules. They expect a scrape job named "rangefence".
# docs/operations.md has a runbook under each alert's name.
groups:
  - name: rangefence
    rules:
      - alert: NodeDown
        expr: up{job="rangefence"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: NodeNotReady
        expr: rangefence_node_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} fails its health checks"}

      - alert: NoLeadingController
        expr: max by (cluster) (rangefence_controller_leading) == 0 or absent(rangefence_controller_leading)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No controller leads, so a cache server that fails is not replaced"}

      - alert: AwaitingOperator
        expr: max by (cluster) (rangefence_controller_awaits_operator) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.cluster }} cannot go on, or may lack its data, until somebody acts: see the controllers' /health"}

      - alert: GroupWithoutLeader
        expr: max by (cluster) (rangefence_controller_groups_leaderless) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} storage groups of {{ $labels.cluster }} have no leader that reports"}

      - alert: GroupWithoutSpare
        expr: max by (cluster) (rangefence_controller_groups_degraded) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} storage groups of {{ $labels.cluster }} cannot lose another node"}

      - alert: RangesWithoutOwner
        expr: rangefence_controller_ranges_unsettled > 0.01 * rangefence_controller_ranges + 4
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} ranges of {{ $labels.cluster }} have no settled owner"}

      - alert: LeasesExpiring
        expr: max by (cluster) (delta(rangefence_controller_leases_expired_total[15m]) and min_over_time(rangefence_controller_leading[15m]) == 1) > 3
        labels: {severity: ticket}
        annotations: {summary: "Cache servers of {{ $labels.cluster }} keep losing their leases"}

      - alert: WritesInDoubt
        expr: sum by (cluster) (rate(rangefence_cache_unknown_writes_total[2m]) + rate(rangefence_cache_stalled_writes_total[2m])) > 0.01 * sum by (cluster) (rate(rangefence_cache_writes_total[2m]))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the writes to {{ $labels.cluster }} end with an unknown outcome"}

      - alert: WritesRefused
        expr: sum by (cluster) (rate(rangefence_cache_refused_writes_total[2m])) > 0.01 * sum by (cluster) (rate(rangefence_cache_writes_total[2m]))
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Over 1% of the writes to {{ $labels.cluster }} are refused"}

      - alert: SheddingLoad
        expr: rate(rangefence_cache_shed_total[2m]) > 1 or rate(rangefence_storage_shed_total[2m]) > 1
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} refuses requests for overload"}

      - alert: HitRateLow
        expr: sum by (cluster) (rate(rangefence_cache_hits_total[10m])) / (sum by (cluster) (rate(rangefence_cache_reads_total[10m])) > 100) < 0.99
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of the reads of {{ $labels.cluster }} miss, so the p99 is storage's"}

      - alert: FrontedTableUncached
        expr: rangefence_cache_front_trouble > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.node }} does not serve every fronted table from memory"}

      - alert: FrontedCommitsSlow
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(rangefence_front_commit_wait_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of the commits to tables that {{ $labels.cluster }} fronts wait 100 ms for it"}

      - alert: WritesFenced
        expr: sum by (cluster) (rate(rangefence_cache_fenced_writes_total[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Storage keeps refusing the tokens of {{ $labels.cluster }}"}

      - alert: DiskFilling
        expr: disk_free_bytes{job="rangefence"} < 0.2 * disk_total_bytes
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} is over 80% full"}

      - alert: CertificateExpiring
        expr: rangefence_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.node }} runs out within 30 days"}

      - alert: BackupOld
        expr: time() - max by (cluster) (rangefence_controller_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.cluster }} has had no whole backup for over a day"}
