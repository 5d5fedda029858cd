# K227: a backup on SquashFS was unreadable

**Found by** the model-made operations test. `restore`, `audit verify` and `timeline --from` failed with EINVAL.

**Cause.** Without direct I/O, a read first syncs the file. SquashFS has no fsync.

**Fix.** That sync tolerates EINVAL and EROFS, which say that there is nothing to write back.

**Test.** `file_system_without_fsync_is_readable` failed without the fix.

**Cost.** None.
