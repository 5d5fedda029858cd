# L2: a gateway reports its revoked key as an outage (open)

**Found by.** A model-made test on real processes.

**Symptom.** Every call gets 503 `unavailable`, which tells callers to retry.

**Cause.** `From<Error> for ApiError` has no arm for `Unauthenticated`.

**Fix.** None was tried yet.

**Test.** `test_a_revoked_key_is_not_reported_as_an_outage` in `system_tests/test_gateway_bugs.py` is the expected failure.
