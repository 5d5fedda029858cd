# K1025: `restore` refused a backup for its `config.toml`

**Found by** a model-made test on real processes. Release 0.4.0 has it too.

**Symptom.** An operator mistyped a setting while the validator ran, and `backup` copied that file. After the loss of the disk, `restore --key` exited with 1, and a read-only backup could not be corrected.

**Cause.** `select_config` failed for a file that does not parse, although the ledger needs no setting.

**Fix.** The new data directory gets the default settings, as from another member's backup, and `restore` prints that.

**Rejected.** Keeping the earlier copy in `backup`. It leaves existing backups unusable, and that copy may be another member's.

**Test.** `restore_replaces_an_invalid_configuration_by_the_defaults`.

**Cost.** None.
