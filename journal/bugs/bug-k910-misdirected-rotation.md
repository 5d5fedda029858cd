# K910: a rotation of the wrong member restarted the core of the key's holder

**Found by.** A model-made test on real processes.

**Symptom.** It entered the same set twice a second. Commits paused for up to 13.8 s, with one faulty validator of four.

**Cause.** `SetDiscovery::wait_for_change` returned whenever the next key was in the set, also if the current key was too. `find_rotated_key` then kept the current key, so nothing changed.

**Fix.** It returns only if the set lacks the current key.

**Test.** `test_a_rotation_of_the_wrong_member_does_not_restart_the_keys_holder` in `system_tests/test_operator_bugs.py`.

**Cost.** None.
