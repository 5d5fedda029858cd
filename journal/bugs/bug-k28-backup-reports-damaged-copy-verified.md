# K28: `backup` called a damaged backup verified

**Found by.** The model-made operations test.

**Symptom.** A backup that had lost a segment was extended with status 0, and all its entries were reported as verified.

**Cause.** The backup was opened from its checkpoint, and only new blocks were verified.

**Fix.** Each run ends by reading the whole backup with the scanner that `restore` uses. A failure names the position.
Checking only the lengths of files would miss changed bytes. The damaged backup is kept, because its source may be
worse.

**Test.** `extending_a_backup_finds_damage_before_its_checkpoint`, which fails with bf8be8d.

**Cost.** Every run reads the whole backup, at `--max-mb-s`: by calculation, 83 minutes per TB at the default.
