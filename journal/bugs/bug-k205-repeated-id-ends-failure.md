# K205: a repeated id ended a failure that the caller had not received

**Found by.** The model-made seeded test of ordered mode, with the further seeds of K150.

**Symptom.** A record failed before the caller could know, and a later call of the same burst repeated its id with other content. That
content was recorded, and the calls after it continued, without those that had failed in between.

**Cause.** Any call with the failed id counted as the caller's retry.

**Fix.** It counts only if the caller has cancelled or dropped every failed call. Otherwise the failure lasts until one is received.

**Test.** Seeds 16 and 21 in `clients/python/tests/test_ordering.py`, which failed for both SDKs, and
`test_a_repeated_id_does_not_end_a_failure_that_the_caller_has_not_received`.

**Cost.** A caller that retries while it holds an unread failure gets `PredecessorFailed` again.
