# K282: a file's later row passed a row that another file had taken

**Found by.** The model-made client test.

**Symptom.** Two files with the same handoff and different payments ran at once with `--matching-rows new`. One recorded its payment without its handoff, and its rerun
put the handoff behind the payment, with status 0.

**Cause.** Both look-ups found the row absent. The loser got the other file's certificate, its chain took the row for recorded, and it signed the later rows again. The
command noticed the other file only at its end.

**Fix.** Unless the meaning is `existing`, a row without a `request_id` counts as recorded only with its file's tag, both in its certificate and in the look-up that repairs
links. Otherwise the later rows of its trade fail, and the command stops and names the row.

**Test.** `test_concurrent_files_with_a_shared_row_keep_their_order` in `system_tests/test_input.py`, which failed before.

**Cost.** The run, which already ended with status 1, now leaves more rows to its repetition.
