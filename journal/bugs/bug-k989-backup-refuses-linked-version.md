# K989: `backup` refused a data directory whose `version` is a symbolic link

**Found by.** A model-made test on real processes. It was a regression of the fix of [K804](bug-k804-backup-reaches-other-files.md).

**Symptom.** The validator ran with the link, and each `backup` exited with "version is not a regular file". `restore` refused a snapshot of that directory too.

**Cause.** Both read the operator's `version` like a backup's own `backup-version`, which must be a regular file.

**Fix.** `backup` follows the link, as `run` does, and an error prints at most 16 characters of the target. `restore` takes the link for a missing file, like a snapshot's other links. `ledger/format` still has its own version.

**Tests.** `backup_and_restore_accept_a_data_directory_whose_version_is_a_link`, and a new case of `no_link_to_the_key_copies_or_prints_it`.

**Cost.** None.
