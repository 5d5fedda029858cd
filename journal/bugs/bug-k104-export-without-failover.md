# K104: `export --validator` did not fail over

**Found by.** The model-made test of the commands.

**Symptom.** It exited with status 1 when the named validator was stopped.

**Cause.** It read its last entry through the function of `get --validator`, which asks only that validator.

**Fix.** `export` and `checkpoint` share `Connection::fetch_certificate`, which fails over.

**Test.** `test_an_export_fails_over_from_its_first_validator` in `clients/python/tests/test_reads.py`.

**Cost.** None.
