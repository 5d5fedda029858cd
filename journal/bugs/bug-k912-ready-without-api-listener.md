# K912: `/readyz` succeeds although the API port is not bound

**Found by.** A model-made test on real processes.

**Symptom.** No client can call the validator.

**Cause.** `check_readiness` reads only the status of the core.

**Fix.** It also requires the flag that a candidate checks before its Match.

**Test.** `test_a_validator_without_its_api_port_is_not_ready` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** None.
