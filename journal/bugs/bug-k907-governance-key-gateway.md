# K907: a gateway with a governance key denies its member's records

**Found by.** A model-made test on real processes.

**Symptom.** It is ready, and answers 404 for a recorded idempotency key.

**Cause.** `get_outcome` covers a member only for a client key, and the gateway starts with any key.

**Fix.** A key that is no client key searches its member's client keys. An auditor's key has no member, and gets 403. Such a gateway stays ready, because it serves reads, like one with a read-only key.

**Test.** `test_a_gateway_with_a_governance_key_denies_no_record` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** Those look-ups read the registry too.
