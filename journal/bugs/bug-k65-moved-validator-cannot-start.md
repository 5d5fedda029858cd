# K65: a moved validator exited at every start

**Found.** By the model-made operations and governance tests: `cannot listen on` the old address. A mistyped address or
a wrong `vrf_key` trapped a running validator likewise.

**Cause.** The instance bound the addresses of its stored set, and checked its VRF key, before anything could learn a
later set.

**Fix.** If a registered address cannot be bound, the instance runs without listeners and retries. With a wrong VRF key
it runs as a follower. Polling from the supervisor instead would have skipped the step in which the core commits a seal
whose blocks only vote logs hold (G5).

**Test.** `test_a_moved_validator_starts_without_its_old_address` and
`test_a_validator_learns_the_corrections_of_its_address_and_its_vrf_key` in `system_tests/test_set_changes.py` fail on
bf8be8d.

**Cost.** A registered port that is in use no longer ends the process. It logs an error and is not ready.
