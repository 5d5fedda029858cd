# The ledger check yields to congestion

## Problem

Fault workloads at peak load had a p99 of 2 to 13 s, and we blamed a backlog that drains slowly. That guess was
wrong. With 11 validators paused for 3 s, the backlog drained at 60,000 to 79,000 tx/s, and latency was normal 7 s
later. The stall came 10 s after the switch: goodput fell to 4,000 tx/s, and validators had to catch up.

A profile of those seconds showed the `ledger-check` threads at 9.4 of 32 hardware threads. When the observation
windows end, all validators start S1 at the same moment, and each re-reads everything that it has written since its
last check. The threads already had nice 5.

## Options

One run each of that workload, on 32 hardware threads. The figures are for the 6 s after the checks start.

| Option | Check, cores | Lowest goodput of a second | Worst p99 of a second, ms |
|---|---|---|---|
| Nice 5, unlimited (three runs) | 9.4 and 10.7 | 4,000 to 30,000 | 1,985 to 4,754 |
| `SCHED_IDLE` | 5.8 | 31,000 | 2,642 |
| **A rate that falls with the queueing margin, to 48 MB/s** | 4.3 | 33,000 | 1,077 |

A lower priority is not enough, probably because the processors that look idle share cores and caches with the busy
ones. A fixed low rate would make the 50 GB re-read take 17 minutes on a machine that has cores to spare.

The hashing workers used to report progress only after four segments each, which allowed bursts of 512 MB. They now
share the handler, so one limit holds for all of them.

In a 34 s `flapping_peak.toml`, this and the shorter handover took the p99 from 6,944 to 1,082 ms.

## The first curve was too steep

The rate first fell in proportion to the margin, and reached its floor at 10 ms. Separate machines that were 63% busy
have a margin of 1 to 8 ms at peak, so their checks ran at 60 to 350 MB/s. All wait for the slowest, which needed 34 s
for 2.25 GB and then 12 s for what was written meanwhile. The return took 70 s instead of 20. The rate now falls with
the square of the margin, and reaches its floor at 20 ms.

## The first floor was too high

We had put the floor above the ledger's growth at peak, so that optimistic mode would return on a saturated machine.
On a slow host it did not return anyway, and the checks held the p50 of `flapping_peak.toml` at 600 to 1,200 ms for
20 s. Optimistic mode would have saved about 20 ms there. So the same curve now continues to 12 MB/s at 40 ms. A
saturated cluster stays in BFT mode until its load falls.
