# K173: a link or directory named `lock` blocked the start

**Found by.** A lead of the model-made test of the storage fixes.

**Symptom.** Opening the data directory failed with `cannot lock`.

**Cause.** Only a regular file was opened as the lock file, and nothing replaced another kind of entry.

**Fix.** It is replaced like any other stored file, once the directory itself is locked.

**Test.** `lock_file_that_is_a_link_or_a_directory_is_replaced`, which failed before the fix.

**Cost.** None.
