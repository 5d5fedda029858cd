# K1038: an overload kept the capacity estimate, and commits paused for over 5 s

**Found by** a model-made comparison of the load simulator with release 0.4.0's, which [traced](../checks-of-the-stall-fixes.md) the gaps of `ten_byzantine.toml` on a saturated machine.
It was a regression of [L35's fix](bug-l35-capacity-after-a-stall.md), and is in no release.

**Cause.** That fix took a backlog that grows with the clock, at the lowest grants, for a stall. But the backlog is the age of the oldest unfinished job, so it grows with the clock during every
long build or sync. Under overload the estimate therefore stayed high, and each block or sync had more to do than the previous one.

**A wrong guess.** We suspected the longer timeouts of the same commit. Disabling any of those rules, or all of them, did not shorten the gaps.

**Fix.** Only the running sync can explain a stall, and only if the previous one was not slow.

| Longest gap, s: mean and maximum | Processors with a fifth of the needed rate, 21 seeds | Disks with a quarter of it, 3 seeds |
|---|---|---|
| Release 0.4.0 | 3.7, 4.6 | 4.3, 4.4 |
| Before | 4.8, 6.0 | 8.8, 9.7 |
| Any slow sync, of a quorum too, explains a stall (not kept) | 3.8, 5.0 | 8.6, 10.8 |
| **After** | 3.8, 5.0 | 4.4, 4.5 |

**Tests.** `overloaded_processors_pause_commits_for_under_5_s` and `overloaded_disks_pause_commits_for_under_5_s`. Their workloads had gaps of 5.9 to 7.9 s before. L35's test passes unchanged.
The fix was not run on saturated real processes, so it is not shown that this caused their gap of 5.6 s.

**Cost.** The estimate falls, as in release 0.4.0, if a disk that was already slow stalls, or while only other validators' disks stall.
