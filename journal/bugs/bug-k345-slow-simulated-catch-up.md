# K345: seed 61178 misses the 5 s timeout for equal ledgers

**Found by.** The simulator's campaign.

**Symptom.** "timeout while waiting until nodes [2, 1, 3] reach height 272 (5s)". Commits resume after 428 ms, and no safety invariant fails.

**Cause.** Node 2 is over 200 blocks behind. The simulator downloads about 16 blocks at a time, each time in up to four link delays of 150 ms.
The node advances with each of 13 downloads, and is at height 259 at the timeout. The core requests each next download at once.
The real driver downloads ranges of up to 32 MiB, so the limit appears to be the simulator's.

**Fix.** None was tried. A faster simulated download changes the timing of every seed, and needs an independent review.

**Test.** `distant_validator_catches_up_within_5_s` was an expected failure. It passes since a validator that is far behind
[only downloads](../returning-validators.md#older-bugs).

**Real processes.** `test_a_distant_validator_downloads_250_blocks_within_5_s` puts every address behind a TCP proxy with 150 ms in each direction. The validator has all
250 blocks 1.1 s after its start (one run, on a saturated machine). So the product does not have this bug, and the test was never seen to fail.
