# K824: an interrupted extension makes a backup of an earlier release incomplete

**Found by.** A model-made test on real processes.

**Symptom.** The first `backup` into a complete backup of an earlier release is killed while it opens that. `restore` then exits with 6.

**Cause.** `recover_ledger` writes the converted manifest as unconfirmed, and `create_backup` confirms it only after the ledger is open.

**Fix.** `backup` tells the recovery that it has found the copy complete, and the converted manifest states that before the format file changes.

**Test.** `test_an_interrupted_extension_leaves_an_earlier_backup_usable` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** None.
