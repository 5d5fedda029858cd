# K910: a rotation of the wrong member restarts the core of the key's holder (open)

**Found by.** A model-made test on real processes.

**Symptom.** It enters the same set twice a second. Commits paused for up to 13.8 s, with one faulty validator of four.

**Cause.** `SetDiscovery::wait_for_change` returns whenever the next key is in the set, also if the current key is too.

**Fix.** None was tried yet.

**Test.** `test_a_rotation_of_the_wrong_member_does_not_restart_the_keys_holder` in `system_tests/test_operator_bugs.py` is the expected failure.
