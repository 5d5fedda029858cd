# K313: `--from` exited with 0 for an edit in the last sector of a finished backup

**Found by.** The model-made storage test.

**Symptom.** `get` and `timeline` printed the certified bytes, and did not report the edit. This was a regression.

**Cause.** Only `restore` had K308's rule.

**Fix.** Both use `is_finished_backup`. The error of `--from` and `audit verify` names `backup-finished`.

**Test.** `restore_refuses_an_edit_in_the_last_sector_of_a_finished_backup` now also reads with `--from`.
We later undid the fix, and the test failed: `get --from` exits with 0.

**Cost.** An operator must remove that file to read through `tail-copy`.
