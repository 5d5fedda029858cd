# K201: a payload with CR CR LF line ends was recorded twice

**Found by.** The model-made test of the client fixes.

**Symptom.** bf8be8d repeated an unchanged CSV file with CR CR LF at every line end, and its row was recorded twice. So was a
JSON payload whose CR CR LF had been repaired to CRLF.

**Cause.** `normalize_line_ends` read CR CR LF as one line end, but `LINE_ENDS` lacked it. The cell counted as mixed and lost its
released id, and no row was looked up in that form.

**Fix.** CR CR LF is a fourth form.

**Test.** The CR CR LF cases of `test_a_partly_recorded_file_resumes_with_any_line_ends` and
`test_a_row_that_commits_after_the_rerun_is_not_recorded_twice` in `clients/python/tests/test_released_files.py`.

**Cost.** A row with a line end has one more id to hash and store, and up to two more to look up, each with its scoped id.
