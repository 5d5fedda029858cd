# K907: a gateway with a governance key denies its member's records (open)

**Found by.** A model-made test on real processes.

**Symptom.** It is ready, and answers 404 for a recorded idempotency key.

**Cause.** `get_outcome` covers a member only for a client key, and the gateway starts with any key.

**Fix.** None was tried yet.

**Test.** `test_a_gateway_with_a_governance_key_denies_no_record` in `system_tests/test_gateway_bugs.py` is the expected failure.
