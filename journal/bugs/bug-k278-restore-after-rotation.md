# K278: `restore` dropped the configuration of a backup from before a key rotation

**Found by.** The model-made operations test.

**Symptom.** The new data directory had the defaults, and the command suggested that the key was an auditor's.

**Cause.** `restore` knew only the validator sets of the backup.

**Fix.** It also reads the verified `validator-sets.json` beside `--genesis`. Without that file nothing links the two keys, and it says
that it took the defaults.

**Test.** `restore_takes_the_configuration_of_a_backup_from_before_a_key_rotation`.

**Cost.** None.
