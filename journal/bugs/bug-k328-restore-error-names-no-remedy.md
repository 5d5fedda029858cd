# K328: `restore` did not name `backup-finished`

**Found by.** A model-made review of the backup tools, as a lead.

**Symptom.** It refused a finished backup with a damaged last sector, and did not say that removing that file lets it use `tail-copy`.

**Cause.** K313 added the advice only to `--from` and `audit verify`.

**Fix.** Its error for a damaged finished backup names the file.

**Test.** `restore_refuses_an_edit_in_the_last_sector_of_a_finished_backup` checks the message, and failed before.

**Cost.** None.
