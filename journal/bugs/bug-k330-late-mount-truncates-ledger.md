# K330: a ledger volume that was mounted after the start was truncated

**Found by.** The model-made operator test.

**Symptom.** The validator cut the first segment and `certificates` to 0 bytes, and its next start deleted the other segments.

**Cause.** The checks made whatever a path named match memory. A start without the segments also lowered `durable-length` to 0.

**Fix.** `Disk::pin_directories` binds the ledger, the vote log and the identity files to the device and inode of their directories.
After a replacement no file is opened for writing, renamed, removed or synced, and the validator recovers as at a start.
`retain_foreign_history` keeps later blocks and certificates that appear within the same directory, and an append no longer cuts
its segment. Recovery keeps a `durable-length` that certificates prove. A replacement between a check and its system call is not excluded.

**Test.** `replaced_directories.rs` of the ledger.

**Cost.** Up to three `stat` calls per fsync. Catch-up over lost segments syncs each append, as over any retained bytes. A `vote-log/`
that is replaced by an older copy is now recovered as at a start, and no longer rewritten from memory. None was measured.
