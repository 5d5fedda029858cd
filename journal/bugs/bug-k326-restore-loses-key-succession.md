# K326: a restore lost `key-succession`

**Found by.** A model-made review of the backup tools, as a lead.

**Symptom.** A replica was paused during its suspension and three rotations. After those validators were restored to new directories it stayed ready, as in K259.
Without the restores it stopped serving.

**Cause.** Backups omitted the file, and the deleted keys cannot sign it again.

**Fix.** `backup` copies it. `restore` installs it if it ends at the restored key and the directory's own file does not.

**Test.** `test_a_restore_takes_the_key_succession_of_its_own_key`, which failed before. The case above now passes too.

**Cost.** One optional file in a backup. A backup from before the last rotation cannot supply it.
