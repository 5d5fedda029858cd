# K105: `export` failed at the read budget

**Found by.** The model-made test of the commands.

**Symptom.** Of 8 concurrent exports, 5 or 6 exited with "the read budget is exhausted".

**Cause.** Each kept 6 reads per validator in flight, and a read of either SDK failed once every validator had refused
it.

**Fix.** A read that f + 1 validators refuse for the budget is repeated with a backoff and no limit. The window of K88
shrinks when reads wait.

**Test.** `test_the_read_budget_slows_concurrent_reads_down` in `clients/python/tests/test_reads.py`.

**Cost.** Such a read ends only at its caller's timeout.
