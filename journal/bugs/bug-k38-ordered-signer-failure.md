# K38: ordered records passed one whose signature failed

**Found by.** The model-made client test.

**Symptom.** Of five concurrent calls the second got a signer error, and the last three were recorded before its retry.

**Cause.** Only signed records were part of the order.

**Fix.** A signer error, an invalid record and a cancellation before the signature fail all later calls, as an expiry does.
The failing call yields once before it returns, so that calls that were started with it, as by `gather` or `join_all`, fail
even if the signer never waits.

**Test.** Seeds 1, 4, 7 and 10 of `clients/python/tests/test_ordering.py`, in both SDKs, which failed with bf8be8d; and
`test_a_cancelled_call_fails_later_records_until_it_is_repeated`.

**Cost.** None in speed. An ordered Rust client now calls its signer concurrently for concurrent calls, as an unordered one
does.
