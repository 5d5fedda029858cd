# K848: an `after` that names an unrecorded row stops the file (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** The run ends with a timeout and no results. Since the fix of K760, a row whose `after` is rejected itself gets its result, but one whose
`after` is only behind a rejection still waits.

**Cause.** An `after` outside the row's trade is left to the validators, which have no entry for a refused row.

**Fix.** None yet.

**Test.** `test_an_after_that_names_a_rejected_row_fails_only_its_row` in `system_tests/test_row_results.py`. It is an expected failure.
