# K154: `/healthz` ignores a disk that hangs during recovery (open)

**Found.** By the model-made history test, with a volume that filled and then froze. `/readyz` does fail.

**Cause.** Only the threads of a started instance are watched.

**Fix.** None. A start can rebuild indexes for hours, so a limit on its duration would make a liveness probe restart a
healthy validator for ever. A fix must time each file operation.

**Test.** `test_a_disk_that_hangs_during_recovery_fails_the_liveness_probe` is expected to fail.
