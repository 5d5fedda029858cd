# K3: a later file with the same rows recorded nothing

**Found by.** A model-made review of the documented limits, and the command test.

**Symptom.** February's file had the same rows as January's. It recorded nothing and exited with 0, even with
`--matching-rows new`.

**Cause.** A file is identified by its set of rows, so a wholly recorded one always counted as a rerun.

**Fix.** Nothing in the file tells the two meanings apart. If every row was recorded before the command began, and one has no
`request_id`, the command names both meanings and exits with 4, unless `--matching-rows existing` confirms the rerun. A
partly recorded file resumes as before.

**Test.** `Trade.confirm_rerun` in `system_tests/test_input.py`. It replaces the assertions of five tests that such a file
exits with 0; all five failed with bf8be8d.

**Cost.** A script that repeats a finished file must pass `--matching-rows existing`, or accept status 4.
