# K69: nothing committed if the quorum needed a slow disk

**Found by** the model-made test of other systems' failure reports, with one of four validators down and one fsync of 1.25 s.

**Cause.** Every timeout had a cap, so the fast voters gave each view up before the slow vote arrived. Slow builds did the same.

**Fix.** Heartbeats report the duration of syncs and builds. The q-th lowest extends the timeouts without a cap (B7). f liars
cannot raise it while q honest validators are alive, and it falls when the disk recovers or another validator returns. With an
fsync of 20 s, R5's limit on a timestamp's age was the next halt, so that grows too. So does the deadline, for disks only.

We first removed the timeout between a validator's own vote and a quorum's. Views with lost votes then never ended, and three
existing scripts failed.

**What remains.** A slow disk together with f validators that report fast disks and do not vote, and round trips of many seconds,
still meet the caps. Both are beyond the assumptions.

**Tests.** `quorum_commits_however_slow_its_disks_are` (1.25, 4 and 20 s, in four arrangements) and
`quorum_that_needs_slow_builds_commits` fail without the fix. `quorum_that_needs_a_slow_disk_keeps_committing` asserted a premature
timeout, which no longer occurs. That assertion moved to `quorum_that_needs_late_votes_keeps_committing`.

**Cost.** Two heartbeat fields. While a quorum's disks are slow, a faulty leader is replaced later, and ledger time can lag further.
