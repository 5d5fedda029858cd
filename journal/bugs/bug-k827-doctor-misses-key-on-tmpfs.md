# K827: `doctor` misses a key on tmpfs

**Found by.** A model-made test on real processes.

**Symptom.** With `--key-directory` on tmpfs it reports nothing, although a reboot loses the key.

**Cause.** `check_sync_latency` tests only the state directories.

**Fix.** It also tests the targets of both key files.

**Test.** `test_doctor_finds_a_key_on_tmpfs` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** None.
