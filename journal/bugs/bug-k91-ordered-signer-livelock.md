# K91: an ordered Python client never recovered from one expiry

**Found by.** The model-made client test.

**Symptom.** With an asynchronous signer, a client got no certificate from a healthy cluster in the 45 s after an outage.

**Cause.** A record that was being signed when its predecessor failed began the new chain, with the failed id in `after`. The
resubmitted predecessor followed it, which is a cycle.

**Fix.** The record is in the chain while it is signed, so it fails with its predecessor (`bug-k32-ordered-retry.md`).

**Test.** `test_a_record_that_is_being_signed_fails_with_its_predecessor` in `clients/python/tests/test_ordering.py`, which
times out with bf8be8d.

**Cost.** None.
