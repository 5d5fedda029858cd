# K960: a row with a rejection's id was a conflict or refused, by timing

**Found by.** The seeded model of files, `system_tests/test_file_model.py` (model-made).

**Symptom.** Behind a failed row of its trade, a row without streams whose id has a rejection was reported as refused, with status 5. By reading, it was a conflict, with
status 1, if its reply arrived before that failure.

**Cause.** A chain looks up the id of a refused update, but not that of another row, and the command looked up only records.

**Fix.** The command looks up rejections too. Such a row fails its trade, and gets its conflict outside the chain.

**Test.** `test_a_row_with_the_id_of_a_rejection_is_a_conflict_behind_a_failure_too` in `system_tests/test_row_results.py`, and four of the model's first 60 seeds, which failed.

**Cost.** A rerun looks up each id that has an entry twice (unmeasured).
