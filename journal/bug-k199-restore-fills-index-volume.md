# K199: a full index volume fails `restore` after the move (open)

**Found by.** The model-made test of the third group of fixes.

**Symptom.** The restore and every start then fail until that volume has space. The earlier state is in `replaced-*`.

**Cause.** The index is staged on the segments' volume, and copied to its own only after the move.

**Fix.** None yet. Each directory should be staged on its own volume.

**Test.** `test_a_full_index_volume_fails_a_restore_before_any_move` is expected to fail.

**Cost.** None.
