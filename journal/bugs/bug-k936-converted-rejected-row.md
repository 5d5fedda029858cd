# K936: a converted copy of a rejected row was a conflict

**Found by.** A model-made review of [K844](bug-k844-crlf-copy-blocks-stream-rows.md)'s fix.

**Symptom.** The rerun of a file from a CRLF copy exited with 1, where the original exits with 5.

**Cause.** Line ends were compared in the recorded payload, which a rejection lacks.

**Fix.** `has_same_text` compares the rejection with each form of the row that has one kind of line end. If the rejected payload itself mixed several kinds, its digest
cannot be found from a converted copy, which stays a conflict with that rejection.

**Test.** `test_a_converted_copy_of_a_rejected_row_has_its_rejection` in `system_tests/test_row_results.py`, which fails without the fix.

**Cost.** Up to four hashes for such a row.
