# K951: a burst on a slow token fails `/readyz`

**Found by.** A model-made test of the fix of K879, on real processes.

**Symptom.** With 10 signatures a second and 240 records, every record got 200, and `/readyz` reported a failed signer for 9 s.

**Cause.** The probe waited for a session behind all pending records.

**Fix.** It has a queue and a session of its own.

**Test.** `test_a_busy_token_does_not_fail_readiness` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** A ninth session.
