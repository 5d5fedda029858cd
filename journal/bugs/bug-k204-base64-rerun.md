# K204: a rerun as Base64 recorded a file with CRLF and LF payloads again

**Found by.** The model-made test of the client fixes.

**Symptom.** Four rows were submitted as `payload`, and the same bytes as `payload_base64`, both with `--matching-rows new`. All
were recorded twice.

**Cause.** That of K203: the text file had the `file_id` of its LF form, and the Base64 file that of its bytes.

**Fix and cost.** See `bug-k203-released-file-id.md`.

**Test.** The second half of `test_a_file_whose_payloads_differ_in_line_ends_has_the_released_file_id` in
`clients/python/tests/test_released_files.py`.
