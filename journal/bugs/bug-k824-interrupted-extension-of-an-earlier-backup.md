# K824: an interrupted extension makes a backup of an earlier release incomplete (open)

**Found by.** A model-made test on real processes.

**Symptom.** The first `backup` into a complete backup of an earlier release is killed while it opens that. `restore` then exits with 6.

**Cause.** `recover_ledger` writes the converted manifest as unconfirmed, and `create_backup` confirms it only after the ledger is open.

**Fix.** None was tried yet.

**Test.** `test_an_interrupted_extension_leaves_an_earlier_backup_usable` in `system_tests/test_operator_bugs.py` is the expected failure.
