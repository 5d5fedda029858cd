# K84: a read-only segment was never repaired

**Found by.** The model-made storage test.

**Symptom.** The validator restarted about 30 times in 40 s.

**Cause.** Repair opened the file for writing, and its error counted as a disk failure.

**Fix.** Any stored file that is only readable is replaced by a copy before a write. A segment that is not readable
either counts as missing, and moves to `discarded/` once peers have supplied a range of it. Permission errors name the
file.

**Test.** `segment_without_write_or_read_permission_is_repaired`, which failed with the fix taken out.

**Cost.** A copy of the file. The format and certificate files without read permission still refuse the start.
