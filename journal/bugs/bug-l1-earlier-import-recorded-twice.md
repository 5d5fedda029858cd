# L1: a file that 0.3.0 imported is recorded twice (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** The rerun is refused without `--import-id`. With one, as the error advises, each row without an id is recorded again.

**Cause.** 0.4.0 derives other ids than 0.3.0, and looks up none of the earlier ones.

**Fix.** None yet.

**Test.** `test_rows_that_release_0_3_0_imported_are_not_recorded_again` in `system_tests/test_row_results.py`. It is an expected failure.
