# K182: a disk stall that had ended kept extending the timeouts

**Found by** the model-made test of the fix for K69. A voter's fsync stalled for 10 s. When the leader's hung 10 s later,
nothing committed for 30 s.

**Cause.** Heartbeats reported the last sync and build until the next one, and a voter that waits for the leader has neither.

**Fix.** An idle validator repeats a slow sync after 1 s, with an empty record. We rejected a plain expiry: if all disks are slow,
the voters would forget that while they wait for the leader's sync. A build cannot be repeated, so it expires after 1 s. If two
builds that did not overlap were both slow, which one stall cannot cause, it lasts four times their duration longer.

**Tests.** `past_slow_sync_extends_no_timeout` and `slow_build_is_reported_for_longer_only_if_it_repeats` fail without the fix.
The second checks the heartbeat, because three scripts with a stale build report showed no commit gap above 5 s.
`validators_whose_builds_are_all_slow_commit_after_idle_periods` guards K69.

**Cost.** While its fsync takes over 150 ms, an idle validator syncs up to once a second, and a vote can wait for that sync.
Repeatedly slow builds still count for up to four times their duration after the last one.
