# K111: a short signer outage ended a Python `follow`

**Found by.** The model-made client test.

**Symptom.** On an idle ledger `follow` raised `SignerError`, although its own stream needed no signature.

**Cause.** The comparison with another validator's head needs a token, and did not expect a signer error.

**Fix.** The comparison ignores it. A follower that must reopen its stream retries for 60 s, and then reports the error. The
Rust follower already retried.

**Test.** `test_a_follower_outlasts_an_outage_of_its_signer` in `clients/python/tests/test_termination.py`, which failed with
bf8be8d.

**Cost.** None.
