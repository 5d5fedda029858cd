# K914: an interrupted `restore` leaves its partial copy

**Found by.** A model-made test on real processes.

**Symptom.** It stays in `restoring/`, with up to the size of the ledger, and nothing reports it.

**Cause.** Only the next `restore` calls `remove_staged_files`.

**Fix.** A start calls it too, once its checks have passed.

**Test.** `test_a_start_removes_the_copy_of_an_interrupted_restore` in `system_tests/test_operator_bugs.py`, the former expected failure.

**Cost.** That start waits for the deletion.
