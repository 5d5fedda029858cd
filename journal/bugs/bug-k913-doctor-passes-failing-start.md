# K913: `doctor` passes a directory whose start fails (open)

**Found by.** A model-made test on real processes.

**Symptom.** It reports neither a taken `metrics_listen_address` nor `is_replica` with a validator's key.

**Cause.** It does not share the checks of the start.

**Fix.** None was tried yet.

**Test.** `test_doctor_finds_a_validator_that_is_configured_as_a_replica` in `system_tests/test_operator_bugs.py` is the expected failure.
