# K94: beyond 63 subscriptions of a Python client, the others received nothing

**Found by.** The model-made client test.

**Symptom.** 17 of 80 subscriptions delivered nothing in 45 s, and raised nothing.

**Cause.** A validator had one connection with 64 calls, and a further call waited for one to end.

**Fix.** A further connection opens when all are full, and closes after its last call. Unary calls still wait beyond 56, so a
burst of reads does not use up the key's connections.

**Test.** `test_more_subscriptions_than_one_connection_carries_all_deliver` in `clients/python/tests/test_links.py`, which
failed with bf8be8d.

**Cost.** One of the key's 32 connections per 64 subscriptions.
