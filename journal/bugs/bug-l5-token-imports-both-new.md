# L5: concurrent imports with a PKCS#11 key both report a row as new (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** The counts of new rows add up to more than the file has. Each row is recorded once.

**Cause.** A token's signatures are deterministic, and runs that sign in one millisecond have equal envelopes.

**Fix.** None yet.

**Test.** `test_a_row_is_new_in_one_of_two_runs_with_a_token_and_equal_clocks` in `system_tests/test_row_results.py`, which freezes the clock. It is
an expected failure.
