# L2: a gateway reports its revoked key as an outage

**Found by.** A model-made test on real processes.

**Symptom.** Every call gets 503 `unavailable`, which tells callers to retry.

**Cause.** `From<Error> for ApiError` has no arm for `Unauthenticated`.

**Fix.** Calls, events and `/readyz` give `key_refused`. The status stays 503: a record in flight may be recorded, so 403 would be false, and another replica may have a valid key.
`OutageEvent` names a refused key instead of a missing quorum.

**Test.** `test_a_revoked_key_is_not_reported_as_an_outage` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** None.
