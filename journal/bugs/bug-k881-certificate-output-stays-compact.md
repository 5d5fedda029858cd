# K881: `verify --certificate-output` leaves a certificate compact (open)

**Found by.** A model-made test on real processes.

**Symptom.** For a compact certificate of version 2, the output does not verify from the genesis file.

**Cause.** `attribute_certificate` returns every certificate of version 2 unchanged, in Rust and in Python.

**Fix.** None was tried yet.

**Test.** `test_verify_completes_a_compact_certificate` in `system_tests/test_command_bugs.py` is the expected failure.
