# K124: edits that a start found were not reported

**Found by.** The model-made operations test.

**Symptom.** Edits of the vote log, `format`, `validator-sets.json` and the trade index, and a deleted `index/` or
`ledger/`, healed with no damage record.

**Cause.** Those paths only logged.

**Fix.** Each records a finding, unless a new key or a restore explains it. A missing ledger counts if the vote log
shows an earlier start. A deleted vote log looks like a restore, and a trade index file with invalid first and last
pages like a rotation, so neither is reported.

**Test.** `start_reports_an_edited_format_or_history_file` and `start_reports_an_edited_vote_log_and_a_deleted_ledger`,
which failed without the findings of `format` and of the vote log.
`damage_before_the_start_is_left_for_the_check_to_report` covers the trade index.

**Cost.** A replaced ledger volume now causes a damage record.

**Still open.** A deleted vote log leaves no damage record.
`test_a_start_reports_a_deleted_vote_log` in `system_tests/test_validator_bugs.py` is the expected failure.
