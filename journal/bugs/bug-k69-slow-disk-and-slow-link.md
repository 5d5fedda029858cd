# K69: one slow disk and another slow link stopped all commits

**Found by.** A model-made load test: of four honest validators, one had an fsync of 4 s and another a round trip of 4 s.

**Cause.** `Timing::update_times` took the q-th lowest round trip, sync and build separately. Each came from another quorum, so the timeouts stayed short
although every quorum was slow.

**Fix.** Each voter gets the sum of what its link, disk and builder take beyond the normal time. If the q-th lowest sum exceeds the separate measurements by more than the
step timeout's margin, all measurements come from the voters with the q lowest sums.

| Option | Verdict |
|---|---|
| The quorum with the lowest sums of whole round trips and delays | Not built. A near liar could report a distant honest validator's round trip as its own disk and build delay, and lengthen every timeout |
| Add the difference of the sums to the vote delay | Not built. The lag that a healthy validator may have follows the round trip, and would stay too low |
| Always measure only those voters; or whenever no quorum is normal | `relayed_chains_with_a_full_pipeline_cause_no_stall` failed with both: 6.2 s in seed 4, against 4.0 s. Under load some excess is common, and without the penalized near colluders every timeout is longer |
| **Sums of the excess only** | Chosen. Normal honest validators have 0, so f liars raise nothing |

**Tests.** `quorum_commits_if_one_disk_and_another_link_are_slow` and `quorum_commits_if_one_builder_and_another_disk_or_link_are_slow` fail without the fix.

**A misleading failure.** With the first version of the fix, `validators_whose_builds_are_all_slow_commit_after_idle_periods` failed in two seeds. Its trace shows no stall: the script submitted
its request once, at an instant at which that validator was one build behind and refused it as `NotReady`. The final fix passes that test as it was, so it is unchanged.

**What remains.** With a disk of 1.5 s and a link of 8 s, most requests take 4.5 to 6 s, but single ones take 12 to 18 s. With 0.7 s and 1 s, some take over 4.2 s. The cause is not traced; a guess is that the validator with
the slow link still leads terms. `slower_of_a_slow_disk_and_a_slow_link_delays_no_request` is the expected failure. On real processes beside other load, the first workload certified all 391 requests, with a gap of 24 s,
and four other combinations stalled for 8 to 18 s. The backoff of timeouts keeps its cap.

**Cost.** None was measured. In 11 of 12 seeds of that test with colluders the highest latency is unchanged, and in one it is lower.
