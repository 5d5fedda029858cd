# K62: a mounted or leftover next key caused a restart every second

**Found.** By the model-made governance test. After a rotation with a mounted key file, one crashed peer made the
validator restart about 30 times in 30 s. At a round trip of 300 ms nothing committed.

**Cause.** While a peer was silent, the watcher replaced the instance if `next-validator.key` was in the set, also if
the instance already ran with that key.

**Fix.** A next key that equals the running key counts as absent.

**Test.** `test_a_leftover_next_key_and_a_crashed_peer_cause_no_restart` in `system_tests/test_set_changes.py` fails on
bf8be8d. The original case now has no restart, and a longest gap of 0.7 s.

**Cost.** None.
