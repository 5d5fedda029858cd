# K200: unanswered look-ups block a client's other reads

**Found by.** The model-made test of the client fixes.

**Symptom.** With only one validator reachable, 200 pending `get_outcome` calls blocked `get_entry` for over 30 s.

**Cause.** A read that needs f + 1 answers holds one of the permits of K149 while it waits. Rust does the same.

**Fix.** In both SDKs a read holds that permit only until one validator has answered. If it needs more answers, it exchanges the permit
for one of a second pool, and cancels its other calls while it waits for that. Look-ups by id have their own first permits, because
validators pace them separately.

Permits per validator were rejected. The wait for one must count as that validator's delay, or a validator that answers slowly holds
the whole queue. But then a long queue is repeated at every validator, which is K149.

**Tests.** `test_unanswered_lookups_do_not_block_other_reads`, `test_unconfirmed_absences_do_not_block_reads_that_one_validator_proves`
and, for Rust, `unconfirmed_absences_do_not_block_reads_that_one_validator_proves`.

**Cost.** One client runs at most 240 reads at once in Rust, and 192 in Python.
