# Prometheus alert rules for one Hexad cluster, scraped as the job "hexad". operations.md says how to respond to each.
groups:
  - name: hexad
    rules:
      - alert: HexadWritesRefused
        expr: max(hexad_controller_writes_possible) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No writer accepts commits. `hexad status` names the cause."}

      - alert: HexadRedundancyCritical
        expr: max(hexad_controller_min_live_copies) <= 4
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A segment has only {{ $value }} live copies. Writes need 4."}

      - alert: HexadRedundancyReduced
        expr: max(hexad_controller_min_live_copies) == 5
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A segment has had only 5 live copies for 10 minutes."}

      - alert: HexadLogRedundancyCritical
        expr: max(hexad_controller_live_log_voters) <= 6 and max(hexad_controller_log_segment_in_use) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The log segment has only {{ $value }} live voters. Writes need 4, with at most 2 from a site."}

      - alert: HexadLogRedundancyReduced
        expr: max(hexad_controller_live_log_voters) > 0 < 9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The log segment has had only {{ $value }} of 9 live voters for 10 minutes."}

      - alert: HexadNoActiveController
        expr: absent(hexad_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller is active, so nothing is repaired. Check the controllers and etcd."}

      - alert: HexadProcessDown
        expr: up{job="hexad"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not reply."}

      # Each reply restarts the timers of the alerts above, so a crash loop fires none of them.
      - alert: HexadProcessFlapping
        expr: changes(up{job="hexad"}[10m]) >= 6
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has repeatedly stopped replying."}

      - alert: HexadStorageBacklog
        expr: hexad_storage_acknowledgement_delay_seconds > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} delays commits because its redo backlog is near its limit."}

      - alert: HexadReplicaLag
        # The writer and the replica export it in turn, if the replica repeatedly attaches and detaches.
        expr: max by (replica) (hexad_replica_lag_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The replica {{ $labels.replica }} lags by {{ $value | humanizeDuration }}."}

      - alert: HexadProxyHasNoWriter
        expr: hexad_proxy_writer_epoch == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The proxy {{ $labels.instance }} reaches no writer, so its clients cannot log in."}

      - alert: HexadProxyLosesSessions
        expr: changes(hexad_proxy_lost_sessions_total[15m]) > 2
        labels: {severity: warning}
        annotations: {summary: "The proxy {{ $labels.instance }} has repeatedly lost its connections to a server."}

      - alert: HexadDiskSpaceLow
        expr: hexad_storage_disk_available_bytes / hexad_storage_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk available."}

      - alert: HexadDiskReserveInUse
        expr: hexad_storage_space_level > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is using its disk reserve, so writes that add data may be refused."}

      - alert: HexadInvalidPages
        expr: hexad_storage_invalid_pages > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} holds {{ $value }} pages to which a committed redo record did not apply."}

      - alert: HexadBackupBehind
        # Each controller reports what it has last read from the store. One that knows no restorable point, as after a
        # restart without the store, reports its uptime, and so counts only if all are like that.
        expr: (min(hexad_backup_age_seconds and hexad_backup_restorable == 1) or max(hexad_backup_age_seconds)) > 60
        labels: {severity: critical}
        annotations: {summary: "The latest restorable point is {{ $value | humanizeDuration }} old."}

      - alert: HexadBackupGap
        expr: max(hexad_backup_gaps) > max(hexad_backup_gaps offset 1h)
        labels: {severity: warning}
        annotations: {summary: "A recent period cannot be restored. `hexad backup status` shows which."}

      - alert: HexadCertificateExpiring
        expr: hexad_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
