# K277: a power loss during its extension made a backup unrestorable

**Found by.** The model-made operations test.

**Symptom.** An append tore the last synced sector of a backup. `restore` exited with 1, although `tail-copy` held the intact bytes.

**Cause.** Only recovery read `tail-copy`. A restore also accepted only missing unsynced bytes, and no torn ones.

**Fix.** If a copy fails, it reads the source again up to the last sync, with the last sector and certificate from `tail-copy`, and
then continues. It needs no storage key, because that certificate verifies the bytes. A second attempt, unlike an overlay, cannot let a
damaged `tail-copy` spoil an intact ledger. In a backup, or after such a sector, a restore ends before any damaged unsynced block.
`backup` uses the same copy. `--from` resumes its scan in the same way (`stored_history_is_read_through_a_torn_last_sector`, which failed before).

**Open.** `audit verify` still exits with 1, and now says that `tail-copy` holds the certified bytes. An editor can produce the same
files, so accepting them would hide edits of the last entries (TE14). `verify_tells_a_torn_sector_from_an_edit` is the expected failure.

**Test.** `a_copy_takes_torn_sectors_of_its_source_from_the_tail_copy` and `a_backup_restores_after_a_power_loss_during_its_extension`.

**Cost.** An edit within the last sector of a snapshot, or of a backup without `backup-finished`, now yields a warning and the certified bytes, and no error.
