# K195: offline readers took a half-restored directory for empty

**Found by.** The model-made test of the third group of fixes.

**Symptom.** `audit verify`, `timeline --from` and `restore --backup` exited with 0 for no entries.

**Cause.** Only `backup` checked the markers of an interrupted restore.

**Fix.** Every reader of a data directory calls `check_restore_complete`.

**Test.** `no_reader_accepts_a_partly_restored_directory`.

**Cost.** None.
