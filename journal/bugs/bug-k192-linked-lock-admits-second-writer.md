# K192: a linked `lock` admitted a second writer

**Found by.** The model-made test of the second group of fixes.

**Symptom.** `restore` replaced the state of a running 0.1.0 validator whose `lock` was a link.

**Cause.** The fix of K173 replaced the link without testing its target, which is all that 0.1.0 locks.

**Fix.** A target that is a regular file is locked first, through a read-only descriptor.

**Test.** `a_process_that_locks_the_target_of_a_linked_lock_file_excludes_others`.

**Cost.** None.
