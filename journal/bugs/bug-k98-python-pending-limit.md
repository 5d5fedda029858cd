# K98: timed-out Python submissions bypassed the pending limit

**Found by.** The model-made client test.

**Symptom.** With a limit of 8 and a timeout of 0.2 s, about 800 requests were pending after an outage of 10 s.

**Cause.** The caller's future held the capacity, and a timeout cancelled it while the request stayed pending.

**Fix.** The request holds the capacity until its outcome, as in Rust.

**Test.** `test_a_cancelled_submission_counts_as_pending_until_its_outcome` in `clients/python/tests/test_termination.py`,
which failed with bf8be8d.

**Cost.** None.
