# K266: the output of a failed first backup verified as an empty ledger

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** `audit verify`, `--from` and `restore` exited with 0, and reported 0 entries or the copied prefix.

**Cause.** Nothing marked an unfinished backup. And only the offline readers had K255's check: `backup` and `restore` still took the
directory of a failed first restore for an empty ledger.

**Fix.** `backup` writes `backup-incomplete` before it creates a ledger, and removes it once the whole copy has verified. All four readers
share `check_ledger_complete`. An extension sets no marker, because its failure must not make the earlier backup unusable. An unfinished
`init` has neither a version file nor a ledger, so no reader accepts it. A failed backup of a released program has no marker, and cannot be
told from a complete, earlier one.

**Tests.** `no_reader_accepts_a_backup_until_one_run_has_completed` and `no_reader_accepts_the_directory_of_a_failed_first_restore`.

**Cost.** If the source is lost during a first backup, the operator must remove the marker to use the prefix.
