# K337: a write outage discarded intact vote logs

**Found by.** The model-made operations test.

**Symptom.** The pool of a thin-provisioned device was full for 3 s. Three or four of the four validators on it lost
their vote logs, which halted the ledger permanently.

**Cause.** ext4 returned EIO for the blocks whose write-back had failed. Recovery treats a log with any unreadable sector as lost.

**Fix.** After a failed write or fsync, the writer truncates the file to its synced length. Recovery is unchanged.

**Safety.** A log must never count as intact if a synced vote may be missing. The argument is model-made.

- The writer's `synced_length` is exact. It starts at the length that recovery has synced, and advances after each successful
  fsync, before `sync` returns. A vote leaves only after that return, so the truncation removes no vote that was sent.
- Each sync ends at a sector boundary, so the truncation rewrites no sector of such a vote.
- The failure poisons the log, so no append or sync follows. The result is a state that a power loss can produce too.
- If the truncation fails, recovery meets the unreadable sector, and the log is lost as before.

Ignoring unreadable sectors beyond `sync-mark` was rejected ([K339](bug-k339-unreadable-unsynced-sector.md)).

**Test.** `log_survives_a_failed_write_that_leaves_its_sectors_unreadable`. `failed_write_or_fsync_poisons_the_log` expected
the record of a failed fsync to be recovered, and now expects it to be absent.

**Cost.** One truncation per failure.

**Open.** If `certificates` was never synced, the outage can leave all its blocks unreadable. `check_file_readable` takes that
for a read outage, so each recovery fails, although the vote log is intact. No fix was tried.
`ledger_opens_after_a_failed_write_leaves_only_unsynced_certificates_unreadable` is expected to fail.
Skipping the check if `durable-length` is 0 was not shown to be safe: a sync makes `certificates` durable before it writes that length,
and an outdated length is trusted, so a read outage could then remove synced certificates ([K20](bug-k20-read-outage.md)).
