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
