# K66: a follower waited 2 s for each hung validator

**Found.** By the model-made governance and history tests. With 10 of 31 hung, an addition or a missed change stopped
commits for 23 to 29 s, and replicas served revoked keys meanwhile.

**Cause.** A follower knew nothing about its sources, so each session asked all of them in turn.

**Fix.** It polls each validator's height independently, and downloads only from those that have just reported more.
Within 32 blocks of the target, a header request that is overdue goes to f further sources at once, so sources that
report a height and then stall cost one delay in all.

**Test.** `test_a_replica_does_not_wait_for_a_paused_validator` in `system_tests/test_set_changes.py` fails on bf8be8d.
With 5 of 16 paused, the first block now follows an addition's seal after 1.4 s instead of 15 s.

**Cost.** A new query in the catch-up protocol. A faulty source can still add about a second to a replica's lag.
