# K826: SIGTERM during a start leaves the ledger open

**Found by.** A model-made test on real processes.

**Symptom.** The validator exits with 0, and `backup` then exits with 6.

**Cause.** `run_until_stop_signal` does not wait for a start that has opened the ledger.

**Fix.** A recovery passes an `OpeningGate` before it marks the ledger as open, and a stop closes that gate. If it was not passed, the process exits at once. Otherwise the stop cancels
the binding of the listeners, which a name server can block, and waits until the ledger is closed. Waiting for every start was rejected: a rebuild takes minutes.

**Test.** `test_a_stop_during_a_start_closes_the_ledger` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** A stop during the last steps of a start waits for them, up to 20 s.
