# K280: an interrupted backup left `discarded/`

**Found by.** A model-made review of K218's fix.

**Symptom.** A resumed backup kept the uncertified end of the interrupted run. Across lost certificates that can be the whole gap.

**Cause.** Recovery keeps all removed bytes for forensics.

**Fix.** A backup does not keep bytes that were never synced. It still keeps synced bytes that it overwrites.

**Test.** `a_resumed_backup_keeps_no_bytes_of_the_interrupted_run`.

**Cost.** None.
