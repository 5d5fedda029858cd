# Calls that truncate, overwrite or delete

The rule since [K20](bugs/bug-k20-read-outage.md): nothing removes synced blocks, certificates or votes before a verified
replacement is durable. This is a model-made list of the calls, without fault injection.

## The `ledger` crate

| Caller | Effect | Why it is safe |
|---|---|---|
| `truncate_stream` | Cuts and deletes segments | Only beyond the head and `durable-length`. Without that file it cuts no block that has a certificate or continues the chain |
| `SegmentWriter::get_file` | Sets the length of the last segment | It cuts only beyond a full segment |
| `remove_excess` of segments, tables and certificates | Cuts a file | To the length in memory, after `retain_foreign_history` has found no later block or certificate |
| `Segments::overwrite_bytes`, appends over retained bytes | Overwrites blocks; cuts an oversized segment | The new bytes are certified. The old ones go to `discarded/` if there is room |
| `open_private_file`, `open_random_access` | Replaces a file by its copy | The copy is durable first. An outage fails it; a bad sector becomes zeros, which the checks fetch |
| `DiscardedFiles::move_file` | Moves a segment without read permission | It is kept, and a certified range of it is at hand |
| `restore_tails` | Overwrites the last sectors | With their authenticated, durable copy |
| `change_blocks` | Zeroes a sector | It failed a write and three reads while the device read a new file |
| `reset_head` | Cuts `certificates`, empties `head` | The head is durable first, and so are the later synced records, in `retained-certificates` |
| `erase_torn_records` | Overwrites invalid records | They were never synced, or were erased under a previous key |
| `replace_heads` | Overwrites the records of a range | With verified ones of that range, from peers. It refuses an unreadable file |
| `store_head`, `restore_values` | Overwrites `head` or `durable-length` | From memory. A synced head is also in `certificates` |
| `retain_certificates`, `release_certificates` | Replaces or deletes `retained-certificates` | Its records are in the new file, or the ledger is synced beyond them |
| `restore_file`, `store_checkpoint`, `update_tail_copy`, `remove_table_tails` | Replaces a small file | Atomic, and from memory |
| `store_committee`, `restore_set_history` | Replaces the set history | It keeps the changes of a valid file. A failed read is an error |
| `discard_checkpoint`, `recover_ledger`, `truncate_after`, `remove_other_runs`, `remove_obsolete_files`, `write_records`, `write_run` | Deletes, cuts or overwrites index files | They are derived from the segments |
| `merge_runs` | Deletes its inputs | After the checkpoint that names the output is durable |
| `TradeIndex::open`, `clear_entries`, `merge_last_runs` | Deletes runs | They are derived, and have the index's own names |
| `VoteLog::open` | Cuts a torn tail | After a whole read, and beyond every recorded sync |
| `remove_unsynced_bytes` | Truncates the vote log after a failed write or fsync | Only to the length of the last successful fsync, a sector boundary. No later vote was sent, and the log is poisoned ([K337](bugs/bug-k337-failed-write-loses-vote-log.md)) |
| `rename_damaged_files` | Renames a lost log | It is kept |
| `LogPruner::prune`, `start_file` | Overwrites an old log file | After the next file and the ledger are synced |
| `rewrite_records` | Prunes the old log | After the same records are durable under the new key |
| `VoteLog::sync` | Overwrites `sync-mark` | It holds no vote |
| `Disk::create_file` | Deletes its temporary file | It never had its final name |
| `remove_irregular_file`, `remove_invalid_link` | Unlinks a link, FIFO or device; renames a directory | No target or content changes |

`reset_head` does drop records after the head that lie in a bad sector, if the rest of `certificates` is readable and
`tail-copy` cannot restore them. Their blocks stay.

## The `node` crate

| Caller | Effect | Why it is safe |
|---|---|---|
| `create_data_directory` | Renames `init-incomplete` to `version` | The directory is locked and was empty. Its key and configuration are created exclusively |
| `remove_incomplete_files` | Deletes a key, a configuration and a vote log | Only beside `init-incomplete` and without `version`, so no validator has run. It refuses another valid key |
| `load_keys` | Replaces `validator.key` | By the key that a certified set names, after the vote log is durable under it |
| `upgrade_log`, `replace_log_key` | Rewrites the vote log | With the same records (`rewrite_records`) |
| `recover_log`, `reconstruct_vote_log` | Replaces a lost vote log | Its files are kept (`rename_damaged_files`). Reconstruction refuses a log without a state loss |
| `record_upgrade`, `reset_upgrade_after_rollback` | Replaces or deletes `vote-log-version` | It holds no vote |
| `IdentityFiles::restore_file` | Replaces `genesis.json` or `version` | From memory, only if a restart would misread it. An outage is an error |
| `store_history` | Replaces `damage.json` | Atomic. An outage at the start is an error |
| `store_filter` | Replaces the clock file | Atomic, and from memory |
| `DirectoryLock::acquire` | Frees the name `lock` | Only if it is no regular file, and with the directory locked |
| `create_backup` | Deletes an empty `backup-version`; replaces the backup's genesis, configuration and owner files | The output is empty or a backup of the same ledger, and locked |
| `replace_state`, `run_remaining_steps` | Deletes the `restoring*` directories and the markers | It is a copy of the backup, and no swap needs it any more. Links in it are not followed |
| `remove_trailing_hole`, `rename_denied_files` | Cuts `certificates` at a long hole; renames unreadable metadata | No certificate follows the hole, and the renamed files are kept |
| `move_files` | Moves the ledger and the vote log; deletes empty directories | They are kept, and their verified replacement is durable |
| `install_files` | Renames or copies to the ledger's names | The earlier files have moved, so it overwrites only its own partial copy |

## Tools

| Caller | Effect | Why it is safe |
|---|---|---|
| `OutputFile::create`, `write_key_file` | None | They refuse an existing file |
| `audit follow` | Replaces its state file | Atomic, and from the verified state |
| `store_history` of the Rust SDK | Replaces the set history | Atomic. It reads the file first, and leaves an invalid one |
| `demo` | Deletes `genesis.json` and `certificate.json`, and its temporary cluster | Only if that genesis file is a demo's |
| The `cluster` crate, for `devnet` | Replaces genesis files and the manifest | Atomic. An existing cluster must be stopped and keeps its ledger id. Logs are appended to |
| The harness and the simulator | Overwrite reports, traces and histories; delete their temporary clusters | These are test results, at the output path that the caller gave |
| `tools/run_mutants.py` | Edits and deletes source files | In its copy of the repository |
| `deploy/debian/build`, `postrm` | Deletes a temporary directory, the unit's link and an empty data directory | A purge keeps a data directory that has files |
