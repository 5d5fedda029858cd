# K879: a gateway never signs again after an outage of its token (open)

**Found by.** A model-made test on real processes.

**Symptom.** Every record gets 503, and `/readyz` stays 200.

**Cause.** `load_module` initializes the module once per process, and SoftHSM finds a token again only after a new initialization.

**Fix.** None was tried yet.

**Test.** `test_signing_resumes_after_a_token_outage` in `system_tests/test_gateway_bugs.py` is the expected failure.
