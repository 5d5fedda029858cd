# K130: `audit compare --validator N` succeeded without reading an entry

**Found by** the model-made client test.

**Symptom.** It printed "no validator differs" if N refused connections for a moment, or if a removal had ended index N.

**Cause.** Failed head queries gave an empty range. The index was checked only against the set that the command knew before
its first call.

**Fix.** The range also covers the head that the command verified at its start. The index is checked against the current set,
to which it refers.

**Test.** `test_compare_reads_a_validator_whose_head_query_failed` and
`test_compare_refuses_an_index_that_a_removal_has_ended`. Both fail on bf8be8d.

**Cost.** None.
