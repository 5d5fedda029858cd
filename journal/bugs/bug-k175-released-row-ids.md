# K175: a rerun with an earlier release recorded CRLF rows twice

**Found by.** The model-made test of the client fixes.

**Symptom.** bf8be8d repeated an unchanged file of three SWIFT messages that this version had submitted. The ledger had
six.

**Cause.** The fix of K36 changed the id of every payload with a CR.

**Fix.** Every row has its released id again, and converted rows are found by their text (K36, whose journal file has the cost and the
open cases). An earlier attempt kept the LF id for a CSV cell with mixed line ends, which left this bug for such cells.

**Test.** `test_a_row_has_the_id_that_earlier_releases_derive` in `system_tests/test_input.py`, and the unchanged files of
`test_a_row_that_commits_after_the_rerun_is_not_recorded_twice` in `clients/python/tests/test_released_files.py`.
