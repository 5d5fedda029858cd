# K288: Python waited for the same hung validators in every read

**Found by** the model-made history test.

**Symptom.** With 10 of 31 validators paused, a timeline of 16 pages took 20 s or timed out, and every `get_latest_head` took 2.5 s.

**Cause.** The order of validators was fixed per client, apart from the first. The Rust SDK remembers those that have answered.

**Fix.** A read first asks the validators with the latest answers. That timeline now takes 2 s, and only the first `get_latest_head` waits.

A further model-made client test found two more cases:

- The latest answers of a quorum are its slowest, so 76 of 100 clients then kept a distant validator. The order is now the latest read first, and its fastest answer first: 0 of 100.
- After a key rotation, a read waited up to 17 s for a hung validator of the old set, although it knew the new one. The attempt now ends once a newer set is known: 0.1 s.
  With 2 of 7 validators paused and six consecutive rotations, the longest pair of reads fell from 20.7 s to 7.5 s.

By reading, a client that has missed the rotations of all running validators still waits once for a hung one, because no response reveals the new set.

**Tests.** `test_a_client_waits_only_once_for_a_silent_validator`, `test_a_read_asks_the_fastest_validators_of_the_previous_quorum` and
`test_a_set_change_ends_the_wait_for_silent_validators` each fail without their fix.

**Cost.** None measured.
