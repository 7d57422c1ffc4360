# Example alerting rules for Prometheus. monitoring.md shows how to load them.
groups:
  - name: isochron
    rules:
      - alert: IsochronNodeDown
        expr: max by (peer) (isochron_node_up) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is down. Start it, or remove it."

      - alert: IsochronNotScraped
        expr: up{job="isochron"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives no metrics."

      - alert: IsochronNoLeader
        expr: max(isochron_catalog_leader) == 0 or absent(isochron_catalog_leader)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The catalog has no leader, so nothing can commit. Its members' logs say what they wait for."

      - alert: IsochronNotReady
        expr: isochron_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /ready page says why."

      - alert: IsochronEngineBehind
        expr: isochron_apply_lag_seconds > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind."

      - alert: IsochronCopyFenced
        expr: max_over_time(isochron_copies{state="fenced"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had a damaged or disagreeing copy. Check its disk."

      - alert: IsochronColdHistoryDamaged
        expr: isochron_damaged_cold_files > 0
        labels: {severity: critical}
        annotations:
          summary: "Cold history is damaged. sys.cold_files names the files."

      - alert: IsochronWriteLeftOpen
        expr: isochron_oldest_write_seconds > 1800
        labels: {severity: warning}
        annotations:
          summary: "A write has held its tables for {{ $value | humanizeDuration }}. See sys.writes."

      - alert: IsochronStagesCrowded
        expr: isochron_stages_crowded == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Stages pile up on {{ $labels.instance }}, since some copy is slow or down."

      - alert: IsochronDiskFilling
        expr: isochron_disk_free_bytes / isochron_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."

      - alert: IsochronDiskFullSoon
        expr: isochron_disk_days_left < 7
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full in {{ $value }} days. See sys.disks."

      - alert: IsochronStandbyBehind
        expr: isochron_standby_lag_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind its primary. See sys.replication."

      - alert: IsochronUpgradePending
        expr: max(isochron_upgrade_pending) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The cluster's version is held back, or waits for a node or a standby, so some fixes are off. See sys.version."

      - alert: IsochronOpenFiles
        expr: process_open_fds{job="isochron"} / process_max_fds{job="isochron"} > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} nears its limit of open files."

      - alert: IsochronClientsRefused
        expr: sum by (sqlstate) (increase(isochron_errors_total{sqlstate=~"55000|40003|53100"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Clients get {{ $labels.sqlstate }}: too few nodes could serve them, or a disk is full."

      - alert: IsochronSlowPointReads
        expr: histogram_quantile(0.99, sum by (le) (rate(isochron_point_read_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of point reads is {{ $value | humanizeDuration }}."
