# K957: with slow disks, optimistic mode never returned

**Found by.** A model-made test on real processes. It was a regression of a fix of [K69](bug-k69-slow-disk-and-slow-link.md), and is in no release.

**Symptom.** With every fsync at 250 ms or more, the cluster stayed in BFT mode after any abort, at twice the latency.

**Cause.** A stall of commits for 2 s started every observation window again, because no lag shows in a stall. With such disks that is the normal time of a commit in BFT mode.

**Fix.** The rule is removed. K69's test passes without it, because the complaint that ended each early return now follows the quorum's round trip.

**Test.** `optimistic_mode_returns_while_all_disks_are_slow`.

**Cost.** A validator's window can pass during a long stall, as before.
