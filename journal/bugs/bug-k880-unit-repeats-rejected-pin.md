# K880: the gateway's unit repeats a rejected PIN (open)

**Found by.** A model-made test on real processes.

**Symptom.** systemd restarts it every second, which would lock a real token.

**Cause.** A rejected PIN has the general exit status 1.

**Fix.** None was tried yet.

**Test.** `test_the_unit_does_not_repeat_a_rejected_pin` in `system_tests/test_gateway_bugs.py` is the expected failure.
