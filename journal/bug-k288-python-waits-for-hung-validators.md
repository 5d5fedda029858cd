# K288: Python waited for the same hung validators in every read

**Found by** the model-made history test.

**Symptom.** With 10 of 31 validators paused, a timeline of 16 pages took 20 s or timed out, and every `get_latest_head` took 2.5 s.

**Cause.** The order of validators was fixed per client, apart from the first. The Rust SDK remembers those that have answered.

**Fix.** A read first asks the validators with the latest answers. That timeline now takes 2 s, and only the first `get_latest_head` waits.

**Test.** `test_a_client_waits_only_once_for_a_silent_validator` fails without the fix.

**Cost.** None.
