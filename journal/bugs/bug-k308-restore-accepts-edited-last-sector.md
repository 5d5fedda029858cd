# K308: `restore` exited with 0 for an edit in the last sector of a backup

**Found by.** The script of K30, after the fix of K277.

**Symptom.** It restored the certified bytes, but only a warning showed that the backup had been edited.

**Cause.** It took any damage of the last sector for a torn write, although a finished backup has none.

**Fix.** A successful `backup` leaves the file `backup-finished`, which the next run removes durably before it writes.
With it, `restore` refuses all damage. Backups of earlier releases have no such file.

**Test.** `restore_refuses_an_edit_in_the_last_sector_of_a_finished_backup`. K277's test builds an interrupted backup
from a finished one, so it now also removes that file.
We later undid the fix, and the test failed: `restore` exits with 0.

**Cost.** One empty file. An operator must remove it to use `tail-copy`.
