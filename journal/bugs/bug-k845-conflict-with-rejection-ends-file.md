# K845: one id that belongs to a rejection ends a file (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** The run stops at the next row of that trade, names no conflict, and reports a false count.

**Cause.** `submit_rows` accepts `PredecessorFailed` as a row's result only in a file with streams.

**Fix.** None yet.

**Test.** `test_a_conflict_with_a_rejection_does_not_end_the_file` in `system_tests/test_row_results.py`. It is an expected failure.
