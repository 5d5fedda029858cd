# K83: repair copied a sparse segment until the disk was full

**Found by.** The model-made storage test.

**Symptom.** A segment with a length of 8 GiB left 845 MiB of zeros in `discarded/`.

**Cause.** The check of free space used a length of 0, and the copy had no limit.

**Fix.** At most one segment length is kept, the check uses the real length, and a failed copy is removed.

**Test.** `repair_keeps_at_most_one_segment_of_an_oversized_file`, which failed with the fix taken out.

**Cost.** None.
