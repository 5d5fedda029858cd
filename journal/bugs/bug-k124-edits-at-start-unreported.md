# K124: edits that a start found were not reported

**Found by.** The model-made operations test.

**Symptom.** Edits of the vote log, `format`, `validator-sets.json` and the trade index, and a deleted `index/` or
`ledger/`, healed with no damage record.

**Cause.** Those paths only logged.

**Fix.** Each records a finding, unless a new key or a restore explains it. A missing ledger counts if the vote log
shows an earlier start. A trade index file with invalid first and last pages looks like a rotation, and is not reported.

**Test.** `start_reports_an_edited_format_or_history_file` and `start_reports_an_edited_vote_log_and_a_deleted_ledger`,
which failed without the findings of `format` and of the vote log.
`damage_before_the_start_is_left_for_the_check_to_report` covers the trade index.

**Cost.** A replaced ledger volume now causes a damage record.

**A deleted vote log** is now told from a restore by [`last-vote-log.json`](bug-k929-hidden-substitute-completes-rotation.md), which `restore` removes. It is recorded at once if the directory is that of the last vote.
Otherwise that directory may yet return, so it is recorded at the next vote, and not at all on a mount point from before the last vote. See `test_a_start_reports_a_deleted_vote_log` and `missing_log_is_a_finding_unless_it_returns_or_is_only_unmounted`. An editor who also deletes that file leaves only the Rejoin entry.

**A directory that is deleted under a running validator** left no record if none of its blocks had been synced, as a model-made test showed. The guard that releases the deleted directory now records it
(`test_segments_that_are_deleted_before_their_first_sync_are_recorded`).
