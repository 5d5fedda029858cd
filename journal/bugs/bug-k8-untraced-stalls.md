# K8: untraced stalls on busy machines (open)

**Found by** model-made runs beside other work ([flaky-tests-and-ci-time.md](../flaky-tests-and-ci-time.md), [promise-check.md](../promise-check.md)): a commit
gap of 7.5 s, 70 MB of records in over 120 s, a test of 31 validators that had not ended after 140 s, a downlink that stayed full for 20 s, and
a p99 of 2.5 s at 10 tx/s.

**Cause.** Not known. Starved processors may explain some. K69, in which slow syncs halted commits, and K146, in which duplicate fetch
answers filled a link, have like symptoms and are fixed. Nothing shows that they were the causes.

**Test.** None. These runs have no seed. We repeated the 15 `promises/` workloads once on d63aeb9, on 20 cores with a load average of 84 to 218: none had a
violation, the longest gap was 2.8 s, and two were invalid. A model-made history test on saturated processors did see stalls of 5.0 to 7.2 s, during a catch-up or after a
restart of nearly all validators. A simulation with slow enough processors would exceed any limit, but would
not show the cause of these stalls.

**Since then.** Four causes with these symptoms are fixed: [repeated histories and duplicate fetches](bug-k650-announcements-sustain-a-stall.md), a deadline below the current round trip, and
[grants that stayed low after a disk stall](bug-l35-capacity-after-a-stall.md). One is traced and open: if a needed validator often loses its processor, its votes miss the deadline while its heartbeats show no delay, and terms keep failing.
K650 has the attempt and the expected failure. Nothing shows which of them caused these runs.
