# K198: `restore` moves foreign files (open)

**Found by.** The model-made test of the third group of fixes.

**Symptom.** With a linked index on a shared volume, it moved an operator's file into `replaced-*`, and removed the vote
log's directory there.

**Cause.** `move_files` moves every entry, whatever its name.

**Fix.** None yet. It should move only the product's file names.

**Test.** `restore_moves_no_foreign_file` is expected to fail.

**Cost.** None.
