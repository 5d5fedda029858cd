# K952: the refusal of an earlier import named the record of another file

**Found by.** A model-made test of [L1](bug-l1-earlier-import-recorded-twice.md)'s fix, which introduced it.

**Symptom.** For a row that 0.3.0 had recorded with `--matching-rows new`, the error named the earlier month's record.

**Cause.** The look-up of the scoped ids was reduced to one boolean.

**Fix.** The error names a row's scoped id if that is recorded, and says so if the record is of another file.

**Test.** `a_file_of_release_0_3_0_is_told_from_one_that_shares_its_rows`, with the ids and tags of the real release.

**Cost.** None.
