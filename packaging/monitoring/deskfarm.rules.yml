# Prometheus alerts on the output of `deskfarm metrics`. See docs/monitoring.md.
groups:
  - name: deskfarm
    rules:
      - alert: DeskfarmMetricsMissing
        # The textfile collector goes on serving a file that is no longer written.
        expr: absent(deskfarm_metrics_timestamp_seconds) or time() - deskfarm_metrics_timestamp_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`deskfarm metrics` has stopped running, or fails."

      - alert: DeskfarmNoQuorum
        expr: deskfarm_quorum == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No leader answers. `deskfarm status` names the seats to switch on."

      - alert: DeskfarmSeatsMissing
        expr: deskfarm_seats_working < deskfarm_seats or deskfarm_seats_working < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} seats work, and no desktop has taken another. See `deskfarm status`."

      - alert: DeskfarmJobStalled
        expr: deskfarm_job_stalled > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.id }} can't go on. `deskfarm job explain` says why."

      - alert: DeskfarmJobMakesNoProgress
        # For a stall that the leader can't name, and a job that others keep waiting.
        expr: max_over_time(deskfarm_job_progress_ratio[30m]) <= max_over_time(deskfarm_job_progress_ratio[30m] offset 30m) and deskfarm_job_progress_ratio
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.id }} has got no further in 30 minutes."

      - alert: DeskfarmJobLate
        expr: deskfarm_job_late > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Job {{ $labels.id }} is set to miss its deadline."

      - alert: DeskfarmDeadlineJobFailed
        expr: deskfarm_deadline_job_end_timestamp_seconds{state="failed"} > ignoring(state) deskfarm_deadline_job_end_timestamp_seconds{state="committed"}
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The last job with a deadline failed. See `deskfarm job list`."

      - alert: DeskfarmNightMissed
        expr: time() - (deskfarm_deadline_job_end_timestamp_seconds{state="committed"} > 0) > 30 * 3600
        labels: {severity: critical}
        annotations:
          summary: "No job with a deadline has committed for 30 hours."

      - alert: DeskfarmChunksUnprotected
        # New data is unprotected for a while.
        expr: min_over_time(deskfarm_unprotected_chunks[6h]) > 0 and deskfarm_unprotected_chunks offset 6h
        labels: {severity: warning}
        annotations:
          summary: "Chunks have lacked copies or parity for six hours. See `deskfarm fsck --quick`."

      - alert: DeskfarmChunksOutOfReach
        # By day, while most PCs are in use, some are.
        expr: min_over_time(deskfarm_chunks{margin="out_of_reach"}[14h]) > 0 and deskfarm_chunks offset 14h
        labels: {severity: critical}
        annotations:
          summary: "Some files have been unreadable for 14 hours. `deskfarm fsck --quick` names them."

      - alert: DeskfarmDisksNearlyFull
        expr: sum without(floor) (deskfarm_disk_free_bytes) < sum without(floor) (deskfarm_disk_used_bytes) / 4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disks are over 80% full. See `deskfarm df --by-user`."

      - alert: DeskfarmPeerInQuarantine
        expr: deskfarm_quarantined_peers > 0
        labels: {severity: warning}
        annotations:
          summary: "A PC has computed wrongly. See `deskfarm status`."

      - alert: DeskfarmCertificateExpiring
        expr: deskfarm_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.of }} certificate that ends first has under 60 days left."
