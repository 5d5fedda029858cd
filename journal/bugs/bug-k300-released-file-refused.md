# K300: `--matching-rows new` refused files that nobody had converted

**Found by.** The model-made test of the fixes of K36.

**Symptom.** 0.2.0 recorded January with CRLF, and was interrupted in February, which repeats a multi-line row with LF. The unchanged February
could not be resumed, and every later LF file with that row was refused.

**Cause.** Any record of an earlier release with other line ends counted as one of a possible mixed copy of the file.

**Fix.** The refusal no longer applies in three cases:

- The file has a proven record of its own.
- The other file has recorded every multi-line row of this one. Its file id then follows from its records, and the label shows that it is no copy.
- A later file has recorded the row with this file's bytes. This proves nothing about the earlier file, but without it a change of line ends refuses a recurring row forever.

**Test.** `test_an_unchanged_released_file_resumes_beside_a_row_with_other_line_ends` and
`test_a_later_file_repeats_all_of_its_multi_line_rows_with_other_line_ends`, which both failed before.

**Cost.** The third case widens the open case of K36: an interrupted mixed file that is converted after such a later file is not refused. The first
file after a change of line ends can still be refused, if it also has new multi-line rows. Its repeated row then needs a `request_id`.
