# K881: `verify --certificate-output` left a certificate compact

**Found by.** A model-made test on real processes.

**Symptom.** For a compact certificate of version 2, the output did not verify from the genesis file.

**Cause.** `attribute_certificate` returned every certificate of version 2 unchanged, in Rust and in Python.

**Fix.** Both keep its member proof and rebuild its set changes, unless it has more than they know.

**Test.** `test_verify_completes_a_compact_certificate` in `system_tests/test_command_bugs.py`, which was the expected failure.

**Cost.** None known.
