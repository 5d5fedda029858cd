# K30: a failed `restore` had moved the intact state

**Found by.** The model-made operations test.

**Symptom.** A restore of a damaged backup failed after it had moved the ledger and the vote log, and did not say so.

**Cause.** The move preceded the copy, which is also the verification.

**Fix.** The new ledger is built and synced in `ledger/segments/restoring/`, the volume that will hold most of it. Only
then are the old files moved and the new ones installed. Verifying first and copying afterwards would not cover a full
disk or an interruption. A failure during the final renames names the replaced directories. The move also follows no
link in a ledger, except `segments` and `index`.

**Test.** `restore_of_a_damaged_backup_changes_no_file`, which fails with bf8be8d.

**Cost.** The index files are copied once more if `segments` is a volume of its own.
