# K198: `restore` moved foreign files

**Found by.** The model-made test of the third group of fixes.

**Symptom.** With a linked index on a shared volume, it moved an operator's file into `replaced-*`, and removed the vote
log's directory there.

**Cause.** `move_files` moved every entry, whatever its name.

**Fix.** It moves only the names that `DirectoryKind` lists for each directory, and enters only the ledger's own
subdirectories.

**Test.** `restore_moves_no_foreign_file`, an expected failure before the fix, and `every_stored_file_has_a_known_name`.

**Cost.** None.
