# The caller names an import

**Problem** (K3, K335, K36a, K302, K202, N1, K347). `submit --file` identified a file by its rows, and guessed whether an identical row was a
retry or a further event. After January's file was interrupted, February's identical file omitted 825 of 20,000 payments and exited with 0.
A payload that was serialized again was paid twice. The two intents have the same input, so no guess works.

**Decision.** Every row has a `request_id`, or the caller passes `--import-id`. A missing id is derived from the import id, the content with LF
line ends, and the number of identical earlier rows. R2 then prevents every duplicate, also of rows in flight. The remaining problem is to refuse
an import id with other rows before anything is recorded, also between concurrent runs. That needs one ledger entry that the name alone locates.

| Option | Result |
|---|---|
| A new entry kind or block rule | Readers of 0.3.0 would fail on every imported file |
| A marker record for every import | Every import gives subscribers and exports a record that is no event |
| A label on each row, and a look-up | Two files with no common row cannot find each other, and two concurrent runs both pass the look-up |
| One row takes the id that the name determines, with a hash of all rows as its `after` label | Chosen. R2 selects one winner, and the others read its label from the certificate or the conflict |

The label also hashes the row's ordinary derived id, so a reordered copy learns which of its rows the opening record is. The payload alone
is ambiguous if a text row and a Base64 row have the same bytes.

The opening row must be the first of its trade, or it would break that trade's order, and it must have no id of its own. A file can lack such a
row, as when every row has an id. Leaving that import unbound would keep K335: the same name would accept the rows again without their ids.
So only that case gets a marker record.

A conflict of an explicit id still fails only its row. The label has 88 bits, and only the member's own keys can produce a collision.

**Cost.** Release builds, four validators on one machine with a load average of 60, four alternating runs of each:

| File | 0.3.0 | With `--import-id` |
|---|---|---|
| 100,000 rows of 500 bytes | 2.47, 2.63, 2.73, 4.06 s | 2.42, 2.50, 2.67, 3.60 s |
| 2 rows | 21, 23, 29, 52 ms | 40, 40, 44, 48 ms |

The opening record costs one more commit. A run that records it needs no look-up of its derived ids.

**Adapted reproductions.** These model-made scripts pass with an `--import-id` added to each file:

| Area | Scripts |
|---|---|
| `commands` | `blocked_output_ignores_signals`, `concurrent_files_time_out`, `concurrent_runs_both_count_new`, `export_fails_at_set_change`, `export_fails_on_office_link`, `export_fails_on_read_budget`, `follower_stalls_on_slow_link`, `rerun_lookup_never_completes`, `stdin_reopened`. `identical_file_records_nothing` and `line_end_change_records_twice` now also require the exit statuses |
| `governance` | `compare_accuses_honest_validator`, `member_keys_block_all_reads`, `missing_set_file_truncates_ledger`, `set_change_aborts_export` |
| `operations` | `backup_reports_damaged_copy_verified` |
| `storage` | The 11 that call `submit_records` of `storage_support`. They ran before the ledger had a manifest |

`sdk_load` of the black-box check is adapted in the same way, and was not run.
