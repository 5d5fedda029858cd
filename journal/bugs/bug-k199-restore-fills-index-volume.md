# K199: a full index volume failed `restore` after the move

**Found by.** The model-made test of the third group of fixes.

**Symptom.** The restore and every start then failed until that volume had space.

**Cause.** The index was staged on the segments' volume, and copied to its own only after the move.

**Fix.** Each directory is staged on its own volume before the move, and each volume must take 32 KiB more, for the
directories of the move.

**Test.** `test_a_full_index_volume_fails_a_restore_before_any_move`, an expected failure before the fix.

**Cost.** None.
