# K167: `backup` omitted certified entries and exited with 0

**Found by.** The model-made test of the storage fixes.

**Symptom.** With 20,000 records and an unreadable or cut last segment, it printed "The backup holds 0 verified
entries".

**Cause.** `backup` shared the early end that [K115](bug-k115-block-level-snapshot.md) gave to `restore`, and
[K84](bug-k84-unwritable-segment.md) made EACCES count as missing bytes.

**Fix.** Only `restore` ends early, and prints the number of omitted entries. EACCES is an error in every offline scan.
A file that repair replaces by a copy keeps its read permissions, so the backup user can still read it.

**Test.** `copy_fails_without_read_permission_for_unsynced_blocks` and
`repaired_segment_stays_readable_for_the_backup_user`, which failed before the fix.
`copy_ends_before_lost_blocks_only_if_they_were_never_synced` now checks both kinds of copy.

**Cost.** None.
