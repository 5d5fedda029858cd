# K890: `bench` omitted commit gaps

**Found by.** A model-made load test. `bench` reported 0.25 s for a run with blocked UDP and two seconds without a certificate, and passed the halt of K69.

**Cause.** The checker measured gaps only while at most f validators had any fault. A slow disk, a slow link and blocked UDP counted like a crash.

**Fix.** A fault that leaves its targets running and connected records `added_delay_ms`, and does not count towards f for the commit gap. With at most f faults of any kind the limit stays 5 s.
Beyond that it is 5 s plus six times the longest added delay, because one fsync of 4 s makes 5 s unreachable. The factor is an estimate of a failed view and the next commit, and is not measured.

**Tests.** `measures_a_commit_gap_while_over_f_validators_are_only_slow`, `measures_a_commit_gap_beside_slow_validators_until_over_f_are_down` and
`only_faults_that_leave_their_targets_connected_have_an_added_delay`.

**Cost.** The faults in `manifest.json` have a new optional field, which an earlier checker refuses.

**Unchanged.** A returning validator is in no quorum until it has caught up. Resume times, and the promise check, apply only where the 5 s are promised.
