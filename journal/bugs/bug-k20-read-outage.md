# K20: a read outage emptied intact ledgers

**Found by.** The model-made storage test.

**Symptom.** After 4 s of EIO on reads, every validator had 0 entries and a lost vote log.

**Cause.** A read that failed twice counted as the end of its file, and recovery cut whatever followed the last
certificate that it could verify.

**Fix.** A timeout alone only moves the loss to a longer outage, so there are three independent measures.

- A block counts as missing only while a new, unnamed file in its directory can be read. Otherwise the read is an error.
- An outage of one file is an error too: a restored tail is read back, and a vote log or certificate file whose first and
  last blocks are both unreadable is neither declared lost nor repaired. `tail-copy` now holds the whole last certificate.
- Recovery cuts nothing that was synced (`store/retained.rs`). A wrong diagnosis therefore costs a restart, and no data.

One failed read of `validator-sets.json` or `damage.json` could also replace that file; both are errors now.
[destructive-calls.md](../destructive-calls.md) lists every call that removes or overwrites bytes.

**Test.** `retention.rs` of the ledger. Taking out the probe, the check of a whole file, or the retention failed 3, 2
and 3 tests. The seeded `file_faults.rs` of the ledger and of the node fail each kind of file operation, once and for
long.

**Cost.** Each ledger sync also syncs `durable-length`. A bad sector in the vote log delays the start by 10 s. A vote
log file that is wholly unreadable for good needs an operator, as does a bad sector on a full disk. One sector of the
vote log that is unreadable for over 10 s still counts as lost, but its files are kept.

The node's `file_faults.rs` also limits each fault to the threads of commits, of merges and of repair, and fails unless a call there has
failed. Its first faults mostly hit a start, and no merge ran.
