# K914: an interrupted `restore` leaves its partial copy (open)

**Found by.** A model-made test on real processes.

**Symptom.** It stays in `restoring/`, with up to the size of the ledger, and nothing reports it.

**Cause.** Only the next `restore` calls `remove_staged_files`.

**Fix.** None was tried yet.

**Test.** `test_a_start_removes_the_copy_of_an_interrupted_restore` in `system_tests/test_operator_bugs.py` is the expected failure.
