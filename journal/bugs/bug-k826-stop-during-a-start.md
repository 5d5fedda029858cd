# K826: SIGTERM during a start leaves the ledger open (open)

**Found by.** A model-made test on real processes.

**Symptom.** The validator exits with 0, and `backup` then exits with 6.

**Cause.** `run_until_stop_signal` does not wait for a start that has opened the ledger.

**Fix.** None was tried yet.

**Test.** `test_a_stop_during_a_start_closes_the_ledger` in `system_tests/test_operator_bugs.py` is the expected failure.
