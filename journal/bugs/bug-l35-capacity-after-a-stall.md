# L35: after a disk stall, the grants stayed at their floor

**Found by.** A model-made test on real processes: after a disk stall, only a few requests a second were certified for 5 s.

**Cause.** While the backlog exceeds its target, the capacity estimate follows the rate of arrival. In a stall that rate only reflects the validator's own grants and the closed send windows, so the
estimate fell to 200 kB/s. It then needed 8 s to grow back.

**Fix.** A backlog that still grows at the lowest grants does not lower the estimate.
A first version took any growth for a stall, and failed `rate_converges_on_that_of_the_resource`. The backlog must now grow at half the speed of the clock or more.
That still held under overload ([K1038](bug-k1038-overload-keeps-the-capacity-estimate.md)), so a sync that follows a fast one must now explain the backlog too.

| Load simulator: every disk stalls for 10 s at 300 tx/s of 4 KB | Before | After |
|---|---|---|
| Certified in the first second after the stall | 155 | 3,329 |
| Time until the backlog is gone, s | 9 | 1 |

**Test.** `backlog_of_a_disk_stall_commits_at_once`. The case was not run again on real processes. L35's two other leads, on catch-up and the ledger check, were not examined here.

**Cost.** An overload of the disk is learned one sync later. The overload tests pass unchanged.
