# K336: after a power loss, offline readers omit certified entries (open)

**Found by.** The model-made test of the operator's tools. bf8be8d does the same.

**Symptom.** The power failed 5 s after 20 records were certified. Before the next start, `backup` and `restore` copied 0 entries with status 0, and `get --from` found none.
The next start recovers them.

**Cause.** Until the kernel writes the ledger back, a commit is durable only in the vote log. These commands read only `ledger/`, which is then a valid older ledger.

**Fix.** Not attempted, for lack of time. The vote log holds batches and votes, so a reader would need the validator's key, its indexes and the block builder.
Even that omits a block whose certificate only peers hold. A second fsync per commit would also end it, as for K248.

**Test.** `test_a_backup_after_a_power_loss_holds_the_unsynced_entries` is expected to fail.
