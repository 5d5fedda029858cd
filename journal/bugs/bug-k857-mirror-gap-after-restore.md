# K857: after a restore, the mirror lacked records for good

**Found by.** A model-made test of the connectors.

**Symptom.** The records between the backup and the restore were missing, also after a restart.

**Cause.** The mirror read the table's end only when it connected, and its open stream then appended above the gap.

**Fix.** One statement inserts a record only if the table has the previous one. A heartbeat runs the same statement, so an idle ledger does not hide the restore.
Comparing with the highest position instead would make two mirrors disconnect each other.

**Same kind.** The mirror stored ciphertext as a payload; it now stores null. Neither program had a socket timeout for the database; both now have 15 s.

**Tests.** `test_the_mirror_refills_a_restored_table`, `test_the_mirror_stores_no_ciphertext` and `test_both_programs_leave_a_silent_database_connection` in `system_tests/test_outbox_faults.py`.

**Cost.** One index look-up per record. `mirror.payload` is nullable.
