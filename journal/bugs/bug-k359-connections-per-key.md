# K359: the 129th open client of one key times out (open)

**Found by.** A model-made test on real processes.

**Symptom.** With four validators, 128 open clients of one key commit. The submission of the next times out.

**Cause.** An idle client keeps its stream open, and a validator replaces none of a key's 32 connections while each has an open call.

**Fix.** The timeout [names that cause](../standby-connections.md). Nothing frees a connection yet.

**Test.** `test_more_than_128_open_clients_of_one_key_can_submit` in `system_tests/test_validator_bugs.py` is the expected failure.
