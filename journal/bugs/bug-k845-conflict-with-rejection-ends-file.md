# K845: one id that belongs to a rejection ends a file

**Found by** a model-made test of release 0.4.0.

**Symptom.** The run stops at the next row of that trade, names no conflict, and reports a false count.

**Cause.** `submit_rows` accepts `PredecessorFailed` as a row's result only in a file with streams.

**Fix.** `PredecessorFailed` is a row's result in any file, so the run continues, and the error lists the conflict and the rows behind it.

**Test.** `test_a_conflict_with_a_rejection_does_not_end_the_file` in `system_tests/test_row_results.py`. It fails without the fix.
