# K968: with slow disks under load, nearly every term failed

**Found by.** A model-made test on real processes: with every fsync at 700 ms, gaps of 10 s recurred in BFT mode.

**Cause.** The deadline allowed three times a quorum's sync delay. A batch waits for the leader's previous view, its own proposal and the votes, and under load each of
those syncs also waits for the running one. That is up to six syncs, while the reported duration is often that of one.

**Fix.** In BFT mode a batch's deadline has six times that delay.

| Every fsync, ms; four simulated validators, 80 s | Failed terms before | After | Longest gap after the first 10 s, before, s | After |
|---|---|---|---|---|
| 250 | 5 | 0 | 2.0 | 1.2 |
| 700 | 11 | 1, at the start | 5.4 | 2.1 |
| 1,500 | 6 | 1, at the start | 11.6 | 5.5 or less |

**Test.** `leaders_keep_their_terms_while_all_disks_are_slow`. It was not run again on real processes.

**Cost.** While a quorum's syncs take over 150 ms, a faulty leader can delay a batch by three times that excess longer.

**What remains.** In a model-made test on real processes, with four validators and one of them paused, the longest gap was still 10.4 to 11.6 s with every fsync at 700 ms, and 6.7 s at 400 ms. Each is one run.
