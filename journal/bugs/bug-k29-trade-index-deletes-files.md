# K29: a start deleted foreign files in `trade-index/`

**Found by.** The model-made operations test.

**Symptom.** With three directories linked to one volume, each start unlinked the vote log.

**Cause.** Opening removed every file that was not a current run.

**Fix.** It removes only files with the name of a run or of a temporary one. An outage of the disk removes nothing.

**Test.** `opening_deletes_only_the_files_of_the_index`, which failed with the fix taken out.

**Cost.** None.
