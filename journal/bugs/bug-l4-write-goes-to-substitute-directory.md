# L4: a write went to a directory that was substituted after its check

**Found by** reading, and shown by a model-made test that delays the call with `strace`.

**Symptom.** `ledger/segments` was replaced between the identity check and `open`. The new segment appeared in the substitute.

**Cause.** `Disk` compared the pinned directories with their paths, and then used the paths.

**Fix.** Every open, rename, removal, `mkdir` and directory sync of a bound `Disk` is relative to the descriptor of the pinned directory. An unpinned
subdirectory is opened from its pinned parent. `discarded/` now uses the ledger's `Disk` too. The identity checks remain, because they stop the validator.

**Test.** `directory_that_is_substituted_after_its_check_is_unchanged` replaces the directory from a hook at the end of the check.

**Cost.** A comparison of at most five paths per call.
