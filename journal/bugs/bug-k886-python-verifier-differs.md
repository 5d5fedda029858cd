# K886: the Python verifier lacks options of `kiravale verify` (open)

**Found by.** A model-made test on real processes.

**Symptom.** It refuses a valid disclosure with status 1, and has no `--encryption-key`, `--attachment` or `--compact`.

**Cause.** `__main__.py` predates those features.

**Fix.** None was tried yet.

**Test.** `test_both_verifiers_have_the_same_options` in `system_tests/test_command_bugs.py` is the expected failure.
