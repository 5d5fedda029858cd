# K177: a conflicting row was called recorded

**Found by.** The model-made test of the client fixes.

**Symptom.** A file with a corrected amount under the same `request_id` exited with 4, "every row is already recorded".

**Cause.** The look-up shows only that an id exists. The fix of K3 ended the run before the submission compared the
content.

**Fix.** If such a file has explicit ids, its certificates are fetched and compared first. That records nothing, and a
conflict exits with 1.

**Test.** `test_a_conflict_is_reported_although_every_id_is_recorded` in `system_tests/test_input.py`.

**Cost.** Refusing such a file takes as long as a confirmed rerun.
