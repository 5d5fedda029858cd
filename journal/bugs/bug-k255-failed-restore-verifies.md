# K255: `audit verify` accepted the directory of a failed restore

**Found by** the model-made test of the core fixes. After a restore of a damaged backup into a new directory, the command printed
"All 0 entries are certified history" and exited with 0.

**Cause.** The restore leaves an empty `ledger/segments`, which the scanner took for an empty ledger.

**Fix.** `audit verify` and `--from` refuse a ledger directory with no head and no metadata file. The empty ledger of a started validator still verifies.

**Test.** `repeated_restore_with_an_added_auditors_key_creates_a_replica`. It fails with the check removed.

**Cost.** None.
