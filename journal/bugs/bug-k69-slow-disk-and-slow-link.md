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
its request once, at an instant at which that validator was one build behind and refused it as `NotReady`. The later fixes below hit that instant again. The validator had just caught up, and its stage followed only at the next poll; it now follows at once, and the test is unchanged.

## Long gaps after the timeouts had adapted

With that fix, real processes still had gaps of 24 s at delays of 4 s. Traces of the simulator at 5 tx/s showed four causes:

| Cause | Fix |
|---|---|
| A link counted as slow only beyond 1 s, and a disk only beyond the whole margin, although a vote can wait for two syncs. At 0.7 s and 1 s, nearly every term failed | A link counts beyond 350 ms, and the sum beyond half of the margin |
| The complaint about a validator that does not advance ignored the excess round trip of a quorum, so each return to optimistic mode ended in another abort | It adds that, as the limit of a healthy lag does |
| The validator with the slow link led terms, because it does not know that it lags | Voters pass over a scheduled leader that lags too much to be healthy |
| The sequencer's handover had 1.5 s, whatever a quorum needs | The measured delays extend that |

| Disk and link, s | Longest gap before, s | After | After the first 20 s, before | After |
|---|---|---|---|---|
| 0.7, 1 | 6.2 | 3.2 | 6.2 | 1.0 |
| 1.5, 8 | 17.0 | 6.0 | 7.5 | 3.0 |
| 4, 4 | 15.7 | 15.3 | 15.7 | 4.0 |

Those are one or two seeds each. The runs before had an observation window of 0.4 s, and those after had 5 s and the rule that [K957](bug-k957-slow-disks-stay-in-bft-mode.md) removed. `commits_under_load_pause_only_for_the_faster_of_a_slow_disk_and_a_slow_link` is the test.

## The abort at the start of the faults

That still took four to five times the delay. A link that becomes slow is silent at first. When its heartbeats resumed, the median of seven made it look fast, so the quorum's timeouts fell back to their minimum and the
handover was given up. The deadline followed only after 48 heartbeats. Now one sample beyond 1 s counts, and the deadline is at least three current round trips: no leader could meet a shorter one.

On real processes the case's longest gap fell from 14.9 to 8.8 s, in one run each. `slower_of_a_slow_disk_and_a_slow_link_delays_no_request` was the expected failure, and passes.

**The bound.** The abort goes to the slow validator and its history returns; then the proposal goes and its votes return. That is two round trips, or 8 s here. If it is dead instead, the four syncs
of the slow disk take 32 s ([K968](bug-k968-terms-fail-on-slow-disks.md)).

**What remains.** If only what a validator sends is delayed, it cannot measure that for one round trip. It then gives the handover up, and the others wait for the slow disk: 24 s in the load simulator, against 15 s before.
That was one seed. In 12 seeds the longest gap has a mean of 21 s, against 25 s without the rules for the abort, and 78 s in release 0.4.0. Two of those four validators are faulty.

**Cost.** With the first fix, the highest latency was unchanged in 11 of 12 seeds of that test with colluders, and lower in one. Faulty validators that lengthen a quorum's round trip beyond 333 ms lengthen the deadline too.
