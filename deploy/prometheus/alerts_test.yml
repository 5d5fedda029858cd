# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a quorum is lost and a validator is flagged
    interval: 1m
    input_series:
      - { series: 'kiravale_quorum_size{instance="a"}', values: "3x9" }
      - { series: 'kiravale_peer_alive{instance="a", member="A"}', values: "1x9" }
      - { series: 'kiravale_peer_alive{instance="a", member="B"}', values: "1x9" }
      - { series: 'kiravale_peer_alive{instance="a", member="C"}', values: "1x2 0x6" }
      - { series: 'kiravale_peer_alive{instance="a", member="D"}', values: "0x9" }
      - { series: 'kiravale_peer_flagged{instance="a", member="B"}', values: "0x2 1x6" }
    alert_rule_test:
      - { eval_time: 2m, alertname: KiravaleNoQuorum, exp_alerts: [] }
      - { eval_time: 2m, alertname: KiravaleValidatorFlagged, exp_alerts: [] }
      - eval_time: 4m
        alertname: KiravaleNoQuorum
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The validator hears only 2 validators, which is fewer than a quorum.
              runbook: runbooks.md#a-lost-quorum
      - eval_time: 3m
        alertname: KiravaleValidatorFlagged
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, member: B }
            exp_annotations:
              summary: Committed evidence flags the validator of B.
              runbook: runbooks.md#a-flagged-validator
  - name: one switch and its return raise no alert, and repeated ones do
    interval: 1m
    input_series:
      - { series: 'kiravale_epoch{instance="a"}', values: "1x9 2 3x29 4+1x19" }
      - { series: 'kiravale_optimistic_mode{instance="a"}', values: "1x9 0 1x29" }
    alert_rule_test:
      - { eval_time: 35m, alertname: KiravaleBftMode, exp_alerts: [] }
      - { eval_time: 35m, alertname: KiravaleModeFlapping, exp_alerts: [] }
      - eval_time: 55m
        alertname: KiravaleModeFlapping
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: The mode changed more than 8 times in 30 minutes.
              runbook: cli.md#status
  - name: damage alerts its own operator and every member
    interval: 1m
    input_series:
      - { series: 'kiravale_damage_found_timestamp_seconds{instance="a"}', values: "0x2 150x6" }
      - { series: 'kiravale_damage_records{instance="b", member="A"}', values: "0x2 1x6" }
    alert_rule_test:
      - { eval_time: 2m, alertname: KiravaleFilesDamaged, exp_alerts: [] }
      - { eval_time: 2m, alertname: KiravaleDamageRecorded, exp_alerts: [] }
      - eval_time: 4m
        alertname: KiravaleFilesDamaged
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: The validator found damage or an edit in its files within the last day.
              runbook: runbooks.md#damaged-or-edited-files
      - eval_time: 4m
        alertname: KiravaleDamageRecorded
        exp_alerts:
          - exp_labels: { severity: warning, instance: b, member: A }
            exp_annotations:
              summary: The validator of A recorded damage or an edit in its files.
              runbook: runbooks.md#damaged-or-edited-files
  - name: ledger time raises an alert only beyond the tolerated clock error
    interval: 1m
    input_series:
      - { series: 'kiravale_ledger_time_lead_seconds{instance="a"}', values: "7 3600" }
    alert_rule_test:
      - { eval_time: 0m, alertname: KiravaleLedgerTimeAhead, exp_alerts: [] }
      - eval_time: 1m
        alertname: KiravaleLedgerTimeAhead
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: Ledger time is 3600 s ahead of the clock, so requests expire early.
              runbook: runbooks.md#a-wrong-clock
  - name: the history that a restored validator replays raises no alert, and new evidence does
    interval: 1m
    input_series:
      - { series: 'kiravale_phase{instance="a", phase="starting"}', values: "1x9 0x20" }
      - { series: 'kiravale_epoch{instance="a"}', values: "0+5x9 50x20" }
      - { series: 'kiravale_convictions{instance="a"}', values: "0x4 1x14 2x10" }
      - { series: 'kiravale_damage_records{instance="a", member="B"}', values: "0x4 1x25" }
    alert_rule_test:
      - { eval_time: 8m, alertname: KiravaleModeFlapping, exp_alerts: [] }
      - { eval_time: 15m, alertname: KiravaleModeFlapping, exp_alerts: [] }
      - { eval_time: 15m, alertname: KiravaleEvidenceCommitted, exp_alerts: [] }
      - { eval_time: 15m, alertname: KiravaleDamageRecorded, exp_alerts: [] }
      - eval_time: 21m
        alertname: KiravaleEvidenceCommitted
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: Evidence against a validator was committed in the last hour.
              runbook: runbooks.md#a-flagged-validator
  - name: a recovery raises an alert if it fails or hangs, and not while it rebuilds the indexes
    interval: 1m
    input_series:
      - { series: 'kiravale_recovering{instance="rebuilding"}', values: "1x10" }
      - { series: 'kiravale_failed_recoveries{instance="rebuilding"}', values: "0x10" }
      - { series: 'process_cpu_seconds_total{instance="rebuilding"}', values: "0+30x10" }
      - { series: 'kiravale_recovering{instance="failing"}', values: "1x10" }
      - { series: 'kiravale_failed_recoveries{instance="failing"}', values: "0+20x10" }
      - { series: 'process_cpu_seconds_total{instance="failing"}', values: "0+30x10" }
      - { series: 'kiravale_recovering{instance="hung"}', values: "1x10" }
      - { series: 'kiravale_failed_recoveries{instance="hung"}', values: "0x10" }
      - { series: 'process_cpu_seconds_total{instance="hung"}', values: "5+0.01x10" }
    alert_rule_test:
      - eval_time: 10m
        alertname: KiravaleRecovering
        exp_alerts:
          - exp_labels: { severity: critical, instance: failing }
            exp_annotations: &recovering
              summary: The validator cannot recover from its files. Its disk may be full or failing.
              runbook: runbooks.md#a-lost-disk
          - exp_labels: { severity: critical, instance: hung }
            exp_annotations: *recovering
  - name: a disk that fills within 60 days raises an alert
    interval: 1m
    input_series:
      - { series: 'kiravale_disk_time_until_full_seconds{instance="small"}', values: "5097600x20" }
      - { series: 'kiravale_disk_time_until_full_seconds{instance="large"}', values: "5270400x20" }
    alert_rule_test:
      - eval_time: 20m
        alertname: KiravaleDiskFullSoon
        exp_alerts:
          - exp_labels: { severity: warning, instance: small }
            exp_annotations:
              summary: At the growth of the last 30 days, the ledger fills its disk within 60 days.
              runbook: capacity.md#disk-space
