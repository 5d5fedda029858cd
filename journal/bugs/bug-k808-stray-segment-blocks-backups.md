# K808: a stray segment passed the checks, and blocked backups

**Found by** a model-made test.

**Symptom.** With a file `00000005.segment` beside the only segment, the whole check passed, and `backup` exited with 6.

**Cause.** The checks examined only the last known segment, while readers take the highest name for the end.

**Fix.** Each check lists the directory, renames later segments into `discarded/`, or else to `*.damaged`, and reports damage. The watch of changed files
starts such a check when the directory's change time differs and the listing ends beyond the stream. Only the exact name of a segment counts as one.

**Test.** `open_ledger_removes_a_stray_segment`.

**Cost.** One `stat` twice a second, and one listing per new segment and per check.

**Rejected.** Copying the bytes and removing the file, as a start does: it may be one that an operator is still moving in.
