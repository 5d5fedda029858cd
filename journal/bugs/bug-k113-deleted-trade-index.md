# K113: a deleted `trade-index/` was not rebuilt

**Found by.** The model-made storage test.

**Symptom.** The running validator refused all timelines.

**Cause.** Only a start created the directory.

**Fix.** Writing a run creates it.

**Test.** `an_open_index_is_rebuilt_after_its_directory_is_deleted`, which failed with the fix taken out.

**Cost.** None.
