# K880: the gateway's unit repeats a rejected PIN

**Found by.** A model-made test on real processes.

**Symptom.** systemd restarts it every second, which would lock a real token.

**Cause.** A rejected PIN has the general exit status 1.

**Fix.** The gateway exits with 8, which the unit lists in `RestartPreventExitStatus`. Other commands keep status 1, because no unit restarts them.

**Test.** `test_the_unit_does_not_repeat_a_rejected_pin` in `system_tests/test_gateway_bugs.py`. It fails without the fix. It reads the unit, and runs no systemd.

**Cost.** After correcting the PIN, the operator starts the unit.
