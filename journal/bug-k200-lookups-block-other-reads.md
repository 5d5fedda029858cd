# K200: unanswered look-ups block a client's other reads (open)

**Found by.** The model-made test of the client fixes.

**Symptom.** With only one validator reachable, 200 pending `get_outcome` calls blocked `get_entry` for over 30 s.

**Cause.** A read that needs f + 1 answers holds one of the permits of K149 while it waits. By reading, Rust does the
same.

**Fix.** None yet. The permits should be per validator. K149 stays fixed, because it failed reads on a healthy cluster.

**Test.** `test_unanswered_lookups_do_not_block_other_reads` is expected to fail.

**Cost.** None.
