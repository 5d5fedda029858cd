# K846: rows behind a conflicting stream row are neither recorded nor listed

**Found by** a model-made test of release 0.4.0.

**Symptom.** The error names only the conflict, and no results file is written.

**Cause.** `submit_file` drops the results and the refused rows once a row has a conflict.

**Fix.** A conflict is a result like any other, with `conflict_position`. The results are written, and the error counts every row that is not
recorded, and lists the first 20.

**Test.** `test_each_row_behind_a_conflicting_stream_row_has_a_true_result` in `system_tests/test_row_results.py`. It fails without the fix.
