# K175: a rerun with an earlier release recorded CRLF rows twice

**Found by.** The model-made test of the client fixes.

**Symptom.** bf8be8d repeated an unchanged file of three SWIFT messages that this version had submitted. The ledger had
six.

**Cause.** The fix of K36 changed the id of every payload with a CR.

**Fix.** Rows have their released ids again, and the LF, CRLF and CR forms are only looked up. Two values still use the
LF form, because no converted file could derive them otherwise: the id of a CSV cell with mixed line ends, and the file
id of a file whose payloads differ in line ends. Records in other forms are assigned to the rows of equal text, whatever
their repetition numbers.

**Test.** `test_a_row_has_the_id_that_earlier_releases_derive` in `system_tests/test_input.py`.
`test_a_file_with_mixed_line_ends_is_recognized_after_a_conversion` guards what K36 had gained.

**Cost.** A converted copy is recognized only by recorded rows, so one that runs at the same moment is no longer
recognized. The released ids of the LF and CRLF forms differ, so no id can agree with both the earlier release and the
converted copy. An unchanged file is the more common case. A rerun looks a row with a line end up as many as eight
times.

**Still open.** The three cases in docs/bulk.md, "Line ends in payloads". The expected failures are
`test_a_json_payload_with_mixed_line_ends_is_recognized_after_a_conversion`, and two cases of
`test_a_row_that_commits_after_the_rerun_is_not_recorded_twice` in `clients/python/tests/test_released_files.py`.
The first fix of K36 passed the first of these tests, at the price of this bug.

**Revised.** `bug-k203-released-file-id.md` restores the released file id of a file whose payloads differ in line ends.
