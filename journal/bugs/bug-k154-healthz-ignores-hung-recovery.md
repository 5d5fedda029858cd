# K154: `/healthz` ignored a disk that hung during recovery

**Found by.** The model-made history test.

**Symptom.** With a volume that filled and then froze, `/readyz` failed and `/healthz` did not.

**Cause.** Only the threads of a started instance were watched.

**Fix.** A start can rebuild indexes for hours, so a limit on its duration would make a liveness probe restart a healthy
validator for ever. The ledger crate times each open, read, write, fsync, rename and removal instead. While no instance
runs, one that lasts over 10 s fails `/healthz`. A `stat` is not timed.

**Test.** `test_a_disk_that_hangs_during_recovery_fails_the_liveness_probe`, which was an expected failure before the
fix.

**Cost.** A clock read and two uncontended locks for each file operation; not measured.
