# K7: Python proved each expired request with f + 1 look-ups

**Found by.** The model-made promise check, in the Rust SDK (`promise-check.md`).

**Symptom.** 500 expired requests took 995 calls on four validators. In Rust such look-ups had starved new requests after an
outage.

**Cause.** Only the Rust SDK had been changed to `FindRequests`.

**Fix.** The oldest expired request is proven alone, which yields a later head. One look-up at that head covers all others,
and only recorded ids are fetched singly.

**Test.** `test_many_expired_requests_share_their_lookups` in `clients/python/tests/test_termination.py`, which failed with
bf8be8d.

**Cost.** None.
