# K854: an `after` chain across trades runs at 2 rows a second

**Found by** a model-made test of release 0.4.0.

**Symptom.** A large file with such a chain expires on an idle cluster.

**Cause.** The scheduler ignores `after`, so it spreads the chain over clients, and each row waits for a resend timer.

**Fix.** A row whose `after` is in flight goes to that row's client. One whose trade has a row in flight at another client stays there, and may still
wait for a resend.

**Test.** `test_an_after_chain_across_the_trades_of_a_large_file_is_recorded` in `system_tests/test_row_results.py`. It fails without the fix.
