# K149: most of 20,000 concurrent reads of one client failed

**Found by.** The model-made test of the clients.

**Symptom.** Over 16,000 Python calls of `get_outcome` failed after 40 s, and blamed four healthy validators.

**Cause.** The wait for a stream of the client's own connection counted as the validator's delay, so each queued read
was repeated at every validator and then timed out. The Rust SDK had the same rule.

**Fix.** In both SDKs a read waits for a permit before any of its timers starts.

**Test.** `test_queued_reads_are_not_repeated_at_every_validator` in `clients/python/tests/test_reads.py`. The Rust SDK
has `queued_reads_are_not_repeated_at_every_validator`.

**Cost.** One client runs at most 112 reads at once in Rust, and 48 in Python.
