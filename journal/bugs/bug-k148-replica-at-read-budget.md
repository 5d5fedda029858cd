# K148: a replica stored nothing within a small read budget

**Found.** By the model-made operations test, with `read_key_mbit_s = 20` and a ledger of 100 MB.

**Cause.** The budget refused a call after 1 s, the replica's window did not shrink, and one chunk that all sources
refused discarded its range.

**Fix.** A replica's calls wait for the budget, and its window follows their latency. A chunk that every source fails is
retried for 3 s, at all peers.

**Test.** `test_a_replica_catches_up_within_a_small_read_budget` in `system_tests/test_slow_catch_up.py` fails on
bf8be8d, and with only the fixes of K70 and K71.

**Cost.** None.
