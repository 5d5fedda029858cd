# K294: a shorter source hid the loss of a backup's blocks

**Found by.** The model-made operations test.

**Symptom.** A backup of 5,506 entries lost its segment. A rerun from an older data directory exited with 0, and the backup then restored 1,501.

**Cause.** Recovery lowers `durable-length` to the stored bytes. That suits a validator, which records damage and catches up. In a backup it
erased the sign of the loss.

**Fix.** A backup keeps that length, or without it that of its last certificate. Every scan fails until a source has supplied those blocks.

**Test.** `a_shorter_source_does_not_complete_a_backup_that_has_lost_its_end`, which failed before.

**Cost.** None. A backup whose whole `ledger/` is lost counts as new.
