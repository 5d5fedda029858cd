# K203: bf8be8d recorded an unchanged file with CRLF and LF payloads again

**Found by.** The model-made test of the client fixes.

**Symptom.** One payload had CRLF and another LF. This version submitted the file with `--matching-rows new`, bf8be8d repeated
the command, and every row was recorded twice.

**Cause.** The fix of K175 gave such a file the `file_id` of its LF form, so bf8be8d took its rows for another file's.

**Fix.** A file whose rows have their released ids has its released `file_id`. Only a file with a CSV cell that mixes line ends
keeps that of its LF form. A converted copy cannot derive the released `file_id`, which alone made
`test_line_ends_in_payloads_do_not_change_a_file` fail. So a file whose rows are all recorded, but in no single form, is refused
as a possible rerun, with exit status 4.

**Test.** `test_a_file_whose_payloads_differ_in_line_ends_has_the_released_file_id` in
`clients/python/tests/test_released_files.py`.

**Cost.** Further events that only repeat rows of several forms need a `request_id`.

**Still open.** As with bf8be8d, a converted copy of such a file counts as another file if the first run was interrupted. It is
refused without an option, and `--matching-rows new` records its recorded rows again. The fix of K175 had closed that case, but
no `file_id` agrees with both the earlier release and the copy, and an unchanged file is the more common case. The expected
failure is the `new` case of `test_a_file_whose_payloads_differ_in_line_ends_resumes_after_a_conversion` in the same file.
