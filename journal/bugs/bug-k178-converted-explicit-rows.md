# K178: a converted file with request ids never completed

**Found by.** The model-made test of the client fixes.

**Symptom.** After a conversion to CRLF its recorded rows were conflicts, and from then on the original had conflicts
too.

**Cause.** Line ends were ignored only for derived ids.

**Fix.** They are ignored for every row whose payload is given as text.

**Test.** `test_a_row_with_a_request_id_may_have_other_line_ends` in `system_tests/test_input.py`.

**Cost.** A file does not report a conflict that is only in the line ends of `payload`. `payload_base64` still does.
