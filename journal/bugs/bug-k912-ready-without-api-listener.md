# K912: `/readyz` succeeds although the API port is not bound (open)

**Found by.** A model-made test on real processes.

**Symptom.** No client can call the validator.

**Cause.** `check_readiness` reads only the status of the core.

**Fix.** None was tried yet.

**Test.** `test_a_validator_without_its_api_port_is_not_ready` in `system_tests/test_operator_bugs.py` is the expected failure.
