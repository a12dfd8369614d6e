# For `promtool test rules`, which AlertsIT runs. Each alert is quiet at one time, and fires at another.
rule_files: [../../../../../packaging/monitoring/deskfarm.rules.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'deskfarm_metrics_timestamp_seconds', values: 0+60x20 1200x30}
    alert_rule_test:
      - {alertname: DeskfarmMetricsMissing, eval_time: 20m}
      - alertname: DeskfarmMetricsMissing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "`deskfarm metrics` has stopped running, or fails."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_quorum', values: 1 0 0 1 0x10}
    alert_rule_test:
      - {alertname: DeskfarmNoQuorum, eval_time: 2m}
      - {alertname: DeskfarmNoQuorum, eval_time: 6m}
      - alertname: DeskfarmNoQuorum
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No leader answers. `deskfarm status` names the seats to switch on."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_seats', values: 5x50}
      - {series: 'deskfarm_seats_working', values: 4x10 5x10 4x25}
    alert_rule_test:
      - {alertname: DeskfarmSeatsMissing, eval_time: 20m}
      - alertname: DeskfarmSeatsMissing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Only 4 seats work, and no desktop has taken another. See `deskfarm status`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_seats', values: 3x20 1x20}
      - {series: 'deskfarm_seats_working', values: 3x20 1x20}
    alert_rule_test:
      - {alertname: DeskfarmSeatsMissing, eval_time: 20m}
      - alertname: DeskfarmSeatsMissing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Only 1 seats work, and no desktop has taken another. See `deskfarm status`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_job_stalled{id="7"}', values: 0 1 1 0 1x10}
    alert_rule_test:
      - {alertname: DeskfarmJobStalled, eval_time: 6m}
      - alertname: DeskfarmJobStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, id: "7"}
            exp_annotations: {summary: "Job 7 can't go on. `deskfarm job explain` says why."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_job_progress_ratio{id="7"}', values: 0+0.01x40 0.3x10 0.4x40 stale}
    alert_rule_test:
      - {alertname: DeskfarmJobMakesNoProgress, eval_time: 10m}
      - {alertname: DeskfarmJobMakesNoProgress, eval_time: 60m}
      - {alertname: DeskfarmJobMakesNoProgress, eval_time: 95m}
      - alertname: DeskfarmJobMakesNoProgress
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning, id: "7"}
            exp_annotations: {summary: "Job 7 has got no further in 30 minutes."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_job_late{id="7"}', values: 0 1 1 0 1x10}
    alert_rule_test:
      - {alertname: DeskfarmJobLate, eval_time: 6m}
      - alertname: DeskfarmJobLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, id: "7"}
            exp_annotations: {summary: "Job 7 is set to miss its deadline."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_deadline_job_end_timestamp_seconds{state="failed"}', values: 0x9 600x30}
      - {series: 'deskfarm_deadline_job_end_timestamp_seconds{state="committed"}', values: 0x29 1800x10}
    alert_rule_test:
      - {alertname: DeskfarmDeadlineJobFailed, eval_time: 8m}
      - {alertname: DeskfarmDeadlineJobFailed, eval_time: 35m}
      - alertname: DeskfarmDeadlineJobFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The last job with a deadline failed. See `deskfarm job list`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_deadline_job_end_timestamp_seconds{state="committed"}', values: 0x1900 114000x1900}
    alert_rule_test:
      - {alertname: DeskfarmNightMissed, eval_time: 31h}
      - {alertname: DeskfarmNightMissed, eval_time: 60h}
      - alertname: DeskfarmNightMissed
        eval_time: 62h
        exp_alerts:
          - exp_labels: {severity: critical, state: "committed"}
            exp_annotations: {summary: "No job with a deadline has committed for 30 hours."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_unprotected_chunks', values: 9x60 0x60 9x200 stale _ 9x200}
    alert_rule_test:
      - {alertname: DeskfarmChunksUnprotected, eval_time: 30m}
      - {alertname: DeskfarmChunksUnprotected, eval_time: 7h}
      - alertname: DeskfarmChunksUnprotected
        eval_time: 8h30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Chunks have lacked copies or parity for six hours. See `deskfarm fsck --quick`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_chunks{margin="out_of_reach"}', values: 9x600 0x60 9x900}
    alert_rule_test:
      - {alertname: DeskfarmChunksOutOfReach, eval_time: 9h}
      - {alertname: DeskfarmChunksOutOfReach, eval_time: 20h}
      - alertname: DeskfarmChunksOutOfReach
        eval_time: 26h
        exp_alerts:
          - exp_labels: {severity: critical, margin: "out_of_reach"}
            exp_annotations: {summary: "Some files have been unreadable for 14 hours. `deskfarm fsck --quick` names them."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_disk_used_bytes{floor="1"}', values: 90x60}
      - {series: 'deskfarm_disk_free_bytes{floor="1"}', values: 10x60}
      - {series: 'deskfarm_disk_used_bytes{floor="2"}', values: 50x20 80x40}
      - {series: 'deskfarm_disk_free_bytes{floor="2"}', values: 50x20 20x40}
    alert_rule_test:
      - {alertname: DeskfarmDisksNearlyFull, eval_time: 20m}
      - alertname: DeskfarmDisksNearlyFull
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The disks are over 80% full. See `deskfarm df --by-user`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_quarantined_peers', values: 0 0 1}
    alert_rule_test:
      - {alertname: DeskfarmPeerInQuarantine, eval_time: 1m}
      - alertname: DeskfarmPeerInQuarantine
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A PC has computed wrongly. See `deskfarm status`."}
  - interval: 1m
    input_series:
      - {series: 'deskfarm_certificate_expiry_timestamp_seconds{of="peer"}', values: 5184600x20}
    alert_rule_test:
      - {alertname: DeskfarmCertificateExpiring, eval_time: 5m}
      - alertname: DeskfarmCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, of: "peer"}
            exp_annotations: {summary: "The peer certificate that ends first has under 60 days left."}
