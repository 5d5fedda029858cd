# K301: `submit --file` never ended if its opening row had a conflict

**Found by.** The model-made test of the fixes of K36.

**Symptom.** The opening row's derived id was recorded with other content. The command printed nothing, and ignored `--timeout-s`.

**Cause.** After the conflict, the look-up by text still found the row absent, and chose it again.

**Fix.** Each id is tried as the opening row at most once. The next row then opens the file, and the main pass reports the conflict.

**Test.** `test_a_conflict_of_the_opening_row_fails_only_that_row`.
We later undid the fix, and the test failed: the command does not end within 240 s.

**Cost.** One look-up for each such row.
