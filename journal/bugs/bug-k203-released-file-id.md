# K203: bf8be8d recorded an unchanged file with CRLF and LF payloads again

**Found by.** The model-made test of the client fixes.

**Symptom.** One payload had CRLF and another LF. This version submitted the file with `--matching-rows new`, bf8be8d repeated
the command, and every row was recorded twice.

**Cause.** The fix of K175 gave such a file the `file_id` of its LF form, so bf8be8d took its rows for another file's.

**Fix.** Every file has its released `file_id`, and so its released tag and scoped ids. Only its label is that of the LF form, by which a converted
copy finds its records (K36, whose journal file has the open cases). An earlier attempt without that label let `--matching-rows new` record the rows
of an interrupted, converted file again.

**Test.** `test_a_file_whose_payloads_differ_in_line_ends_has_the_released_file_id` and
`test_a_converted_file_that_mixed_line_ends_resumes` in `clients/python/tests/test_released_files.py`.

**Cost.** bf8be8d cannot prove such rows its own. It refuses the rerun and records nothing, until it gets `--matching-rows existing`.
