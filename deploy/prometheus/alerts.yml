# Alerting rules for validators that Prometheus scrapes under the job name `kiravale`.
# The runbook annotations are relative to the documentation directory.
# A starting validator may replay the whole ledger, so each delta() omits the samples of that phase.
groups:
  - name: kiravale
    rules:
      - alert: KiravaleDown
        expr: up{job="kiravale"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The validator process does not answer.
          runbook: operations.md#stop-and-restart
      - alert: KiravaleNoQuorum
        expr: sum without (member) (kiravale_peer_alive) < kiravale_quorum_size
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The validator hears only {{ $value }} validators, which is fewer than a quorum.
          runbook: runbooks.md#a-lost-quorum
      - alert: KiravaleValidatorFlagged
        expr: kiravale_peer_flagged == 1
        labels: { severity: critical }
        annotations:
          summary: Committed evidence flags the validator of {{ $labels.member }}.
          runbook: runbooks.md#a-flagged-validator
      # A flag can be cleared between two scrapes.
      - alert: KiravaleEvidenceCommitted
        expr: >-
          delta((kiravale_convictions
          unless ignoring (phase) kiravale_phase{phase="starting"} == 1)[1h:15s]) > 0
        labels: { severity: warning }
        annotations:
          summary: Evidence against a validator was committed in the last hour.
          runbook: runbooks.md#a-flagged-validator
      # An index rebuild uses processor time and has not failed. A hung recovery uses none.
      - alert: KiravaleRecovering
        expr: >-
          kiravale_recovering == 1
          unless (kiravale_failed_recoveries == 0 and rate(process_cpu_seconds_total[2m]) > 0.01)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The validator cannot recover from its files. Its disk may be full or failing.
          runbook: runbooks.md#a-lost-disk
      - alert: KiravaleNotReady
        expr: kiravale_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator admits no requests. /readyz gives the reason.
          runbook: monitoring.md#doctor
      - alert: KiravaleThreadHangs
        expr: kiravale_thread_step_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: The {{ $labels.thread }} thread makes no progress. Check the disk, and restart.
          runbook: operations.md#stop-and-restart
      - alert: KiravaleLogBlocked
        expr: increase(kiravale_log_dropped_lines_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: Log lines are dropped, because nothing reads the validator's standard error.
          runbook: monitoring.md#logs
      - alert: KiravaleClockStepped
        expr: kiravale_clock_held_step_seconds > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The system clock stepped forward, and the other validators do not confirm it.
          runbook: runbooks.md#a-wrong-clock
      - alert: KiravaleLedgerTimeAhead
        expr: kiravale_ledger_time_lead_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: Ledger time is {{ $value }} s ahead of the clock, so requests expire early.
          runbook: runbooks.md#a-wrong-clock
      - alert: KiravaleBftMode
        expr: kiravale_optimistic_mode == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The ledger stays in BFT mode. `kiravale status` says what blocks the return.
          runbook: cli.md#status
      - alert: KiravaleModeFlapping
        expr: >-
          delta((kiravale_epoch
          unless ignoring (phase) kiravale_phase{phase="starting"} == 1)[30m:15s]) > 8
        labels: { severity: warning }
        annotations:
          summary: The mode changed more than 8 times in 30 minutes.
          runbook: cli.md#status
      - alert: KiravaleFilesDamaged
        expr: kiravale_damage_found_timestamp_seconds > 0 and time() - kiravale_damage_found_timestamp_seconds < 86400
        labels: { severity: critical }
        annotations:
          summary: The validator found damage or an edit in its files within the last day.
          runbook: runbooks.md#damaged-or-edited-files
      - alert: KiravaleDamageRecorded
        expr: >-
          delta((kiravale_damage_records
          unless ignoring (member, phase) kiravale_phase{phase="starting"} == 1)[1d:15s]) > 0
        labels: { severity: warning }
        annotations:
          summary: The validator of {{ $labels.member }} recorded damage or an edit in its files.
          runbook: runbooks.md#damaged-or-edited-files
      - alert: KiravalePeerSilent
        expr: kiravale_peer_alive == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator of {{ $labels.member }} is silent.
          runbook: monitoring.md#doctor
      - alert: KiravalePeerLagging
        expr: kiravale_peer_lag_seconds > 2 and kiravale_peer_alive == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The validator of {{ $labels.member }} lags by more than 2 s.
          runbook: capacity.md
      - alert: KiravaleCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(kiravale_commit_latency_seconds_bucket[5m])) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of the time from admission to commit is above 2 s.
          runbook: capacity.md
      - alert: KiravaleOverloaded
        expr: >-
          sum without (reason) (rate(kiravale_refusals_total{reason="overloaded"}[5m])) > 1
          or avg_over_time(kiravale_admission_congested_members[5m]) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Clients wait or are refused, because the validator's lane is full.
          runbook: capacity.md
      - alert: KiravaleDiskSlow
        expr: histogram_quantile(0.99, rate(kiravale_vote_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of the vote log's fsync time is above 100 ms.
          runbook: capacity.md
      - alert: KiravaleDiskFullSoon
        expr: kiravale_disk_time_until_full_seconds < 60 * 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: At the growth of the last 30 days, the ledger fills its disk within 60 days.
          runbook: capacity.md#disk-space
      - alert: KiravaleDiskFilling
        expr: kiravale_disk_available_bytes / kiravale_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Less than 15% of the data directory's file system is free.
          runbook: capacity.md
