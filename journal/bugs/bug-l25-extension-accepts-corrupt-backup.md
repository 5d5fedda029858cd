# L25: extensions of a corrupt backup reported verified entries

**Found by** a model-made test on real processes.

**Symptom.** One bit of a backup flipped, and no file time changed. Three extensions succeeded, and `restore` then failed.

**Cause.** An extension verified only the new blocks if the files' lengths and change times were those of the last run.

**Fix.** `--verify-all` is the default. `--verify-all=false` selects the earlier behavior, and the bare option still works.

**Test.** `extending_a_backup_finds_damage_that_changes_no_file_time`.

**Cost.** Each run reads the whole backup at `--max-mb-s`: 83 minutes per TB at the default of 200.
