# K953: the lock of a cluster directory outlived its owner

**Found by.** CI: `a_devnet_start_that_fails_changes_no_genesis_file` failed once. Its output was not kept, so this cause is from reading.

**Cause.** `ClusterDirectory` released its `flock` by closing the descriptor. A child that another thread is starting holds a copy until its `exec`, so the next `devnet` could fail with "another process uses the cluster".

**Fix.** It unlocks explicitly, as `DirectoryLock` does.

**Test.** `lock_ends_although_a_starting_child_holds_its_descriptor`.

**Cost.** None.
