# K215: `backup` missed a restore that began after it

**Found by.** A model-made reading of the storage code.

**Symptom.** It reported success although the source was being moved, so the backup could be short.

**Cause.** It checked the markers only at its start.

**Fix.** It checks them again after the copy.

**Test.** `backup_fails_if_a_restore_begins_during_its_copy`.

**Cost.** None.
