# K126: a reconstructed validator lost its state again

**Found by** the model-made history test. After one earlier start with a fast clock, `reconstruct-log` succeeded and the ledger stayed halted.

**Cause.** The new log had no start counter, so the next one came from the clock. It was below that of the lane's committed
tip, which looked like a rollback.

**Fix.** A reconstructed log marks its counter as unknown. Its first start chooses one above the committed tip and above the
validator's batches in the donors' logs.

**Test.** `reconstructed_start_counter_is_above_the_committed_tip` fails with the mutant that undoes the fix.

**Cost.** None.
