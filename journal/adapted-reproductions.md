# The reproduction scripts after the breaks of 0.4.0

Model-made scripts, kept outside this repository, reproduce earlier bugs on real processes. The approved changes broke the setup of some.
We adapted copies, and a model-made review by no author of those changes compared each copy with its original.

## Totals

There are 131 runs: each script once, and seven variants. On 0cb6c34, 128 pass.

| Not passing | Reason |
|---|---|
| `applications/nginx_buffers_follow_stream` | K360 is open |
| `applications/http2_window_reduction` | K362 is open |
| `operations/released_replica_stops_following` | Retired: validators refuse a replica of an earlier release outright |

A race can pass by chance, and we ran no adapted script against a build that has its bug.

## Files need ids

These only add `--import-id`:

- `commands/`: `blocked_output_ignores_signals`, `concurrent_files_time_out`, `concurrent_runs_both_count_new`, `export_fails_at_set_change`, `export_fails_on_office_link`,
  `export_fails_on_read_budget`, `follower_stalls_on_slow_link`, `rerun_lookup_never_completes` and `stdin_reopened`.
- `governance/`: `compare_accuses_honest_validator`, `member_keys_block_all_reads`, `missing_set_file_truncates_ledger` and `set_change_aborts_export`.
- `operations/backup_reports_damaged_copy_verified`, and `storage/storage_support`, which submits the files of that area.

## Other adaptations

| Script | Cause | Change |
|---|---|---|
| `applications/export_loses_late_column` | Import ids. An absent `payload_base64` is now `""` | It counts values that equal the submitted payload, instead of values that are not null. It still expects 5 from each reader |
| `commands/identical_file_records_nothing` | `--matching-rows` is removed | It requires a refusal without an import id, and both records with one. It used to accept two refusals |
| `commands/line_end_change_records_twice` | Import ids | The rerun must also exit with 0 |
| `governance/bulk_governance`, for `replace_key_reports_false_success` and `withdrawn_proposals_hang_subscription` | The undocumented `read_clock_ms` is removed | It reads the system clock |
| `governance/upgrade_drops_candidate_vote_log` | A descriptor of 0.1.0 has no governance proof. A join logs no start | It passes `--proof`, and waits for `entered the validator set` |
| `governance/mounted_key_restart_loop` | It passed, but would have missed a loop that logs no start | It also counts `entered the validator set` |
| `governance/move_halts_ledger` | A seal's proposer leads first in the next set. In 25 changes the mover was never the only committer | It waits for a term of the mover before each change. The first change then had the trigger |
| `operations/restore_refuses_block_snapshot` | The manifest replaces `head`. A snapshot's end is unknown | It syncs `manifest`, and requires status 6, and then success with `--accept-prefix` |
| `storage/truncated_head_shortens_backup` | The manifest replaces `head` | It zeroes both head slots. A refusal must have status 6, which the kill alone now causes |
| `stress/stress_support`, for that area | The Python package has no generated messages | It generates them with `grpcio-tools` |
| `black_box_check/sdk_load`, which is not among the runs | Import ids. Status 4 is removed | Only status 0 counts as success |

## The simulator's latency bounds

The warm-up of the set-change scripts had been [raised from 10 to 15 s](live-set-change.md) after a failure. That was justified: latencies are higher after 10 s, and equal after 15 and 20 s.
But the bounds of seven and eight message delays do not hold at every start time (K371). With 40 other warm-ups from 13 to 42 s, six failed:
four rotations took 900 to 960 ms against 780, and two additions took 860 ms against 690. No request was lost.

In the one slow rotation that we examined, a validator learned the new set from a peer before it had entered that set. None of eight fast rotations had that event.
`rotation_stays_within_eight_delays_at_any_start_time` is the expected failure.

## Project tests that are weaker than in 0.3.0

The same review found these, and they are not restored.

| Test | Change |
|---|---|
| K139 at a round trip of 600 ms | Its result now lies on both sides of 5 s, so its expected failure is not strict. A new case at 450 ms asserts the limit |
| `audit verify` of unsynced blocks that are cut without a reboot | The status is 6 and no longer 1, as for a power loss. The case is removed |
| `test_a_measured_handshake_extends_the_call_timeout`, `test_calls_on_a_retired_connection_still_count_as_transfers` | Removed with the Python client, with no successor. The Rust client's call timeout is a fixed 20 s |
| K263 | Its simulated outage fell from 3.4 to 2.1 s with the product's constant. No run of real processes confirms that |

## Release 0.6.0

`deployment/direct_read_hides_disk_edit` takes the first file of `ledger/segments/`, which with `fault-injection` can be a `.synced` marker. A copy skips that suffix and prints the names.
A model that wrote neither the copy nor the fix compared the two: nothing else differs, so it is as strict. The copy shows the bug with release 0.5.0, and passes with the fix. The original passed too.

`original_directories_fork`, with its control, `mistyped_stream_moves_no_title` and `pooled_relay_changes_application_sessions` pass unchanged.
