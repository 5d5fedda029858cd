# K114: `restore` installed another member's configuration

**Found by.** The model-made operations test.

**Symptom.** After a restore from another member's backup, every start failed on that member's listen address.

**Cause.** A backup did not say whose it was.

**Fix.** A backup records its validator's public key in `owner-public-key`, and a snapshot has the key file. A new data
directory takes the configuration only from the same member, and otherwise gets the defaults and a notice. A released
backup names nobody: its configuration is taken as before, with a notice, because dropping it would break the restore of
a member's own backup.

**Test.** `restore_takes_only_the_configuration_of_its_own_member`, which fails with bf8be8d.

**Cost.** One optional file in a backup. A key that the backup does not know gets the defaults.
