# Peak load on one machine without AVX-512 IFMA

## Problem

With 31 validators and the generator on 32 such hardware threads, `peak.toml` needs nearly every processor. The
baseline 925bb33 has a p99 of about 1.5 s there, and the release 9913da4 has 9 to 31 s. The target was no mode switch,
also in a machine's first run, and a lower p99 than the baseline in each of three alternated pairs, by doing less work.

**The target is missed.** Two pairs of three meet it. A machine's first run switched on all five machines tried.
[send-windows.md](send-windows.md) has the causes, and later figures.

## Result

One fresh virtual machine (AMD EPYC), data on tmpfs, in this order. Latency is p50 / p99 in ms. Every run certified
every request, with no violation.

| Run | Commit | First 5 s of the burst | Sustained | Goodput, tx/s | Switches | Validators, cores |
|---|---|---|---|---|---|---|
| 1, the machine's first | 97ab834 | 8,187 / 59,269 | **38,601 / 71,908** | 12,920 | **6** | 26.0 |
| 2 | 925bb33 | 697 / 1,081 | 739 / 1,636 | 39,949 | 0 | 27.8 |
| 3 | 97ab834 | 838 / 1,165 | 559 / 866 | 40,066 | 0 | 26.5 |
| 4 | 925bb33 | 747 / 1,601 | 751 / 1,441 | 39,928 | 0 | 27.7 |
| 5 | 97ab834 | 965 / 1,323 | 621 / 1,062 | 40,368 | 0 | 26.2 |
| 7 | 925bb33 | 799 / 1,851 | 766 / 1,320 | 40,080 | 0 | 27.7 |

Run 1 is also invalid, for a p99 schedule lag of 908 ms. Its longest commit gap was 3.7 s. The baseline had no first
run here; in an earlier comparison, its warm-up run switched too.

Run 6 was `saturation.toml` at 97ab834, and **misses its target** of no switch and 95% of the best phase's goodput.
It switched 11 times, first 1.7 s after the load rose to 80,000 tx/s. The phases certified 38,130, 24,771, 32,098,
35,105 and 36,347 tx/s, so the worst has 65% of the best. The best rate implies 83 s for all requests, and requests
were still being certified at 100 s, with the last switch at 132 s. The longest gap was 2.2 s.

Run 8 was `ten_crashes.toml` at 97ab834: one switch each way, a gap of 1.6 s, and 623 / 2,275 before the fault,
1,523 / 2,861 in the 8 s after it, then 901 / 2,552 at 40,800 tx/s. Optimistic mode returned 19 s after the restart.

## Decision

| Change | Reason |
|---|---|
| Above 11 ms of queueing delay, the pacing interval grows by 8 times the delay instead of 2 | Fewer blocks, votes and datagrams |
| The core's round is a fourteenth of the pacing interval, if that exceeds 2 ms | About 0.5 cores less in the core threads at the longest interval, measured with a similar rule |
| Above 20 ms of pacing growth, a validator uses statements at any backlog, waits longer for them, announces whatever it verifies, and allows a batch more time before its lane counts as late | Statements shorten the backlog, which made validators verify everything again |
| An owner's copies are budgeted as if its uplink were at most 4 times the lanes' total rate | With an unlimited uplink, the busiest member's one transport thread had to send about 200 MB/s. Its p99 was 2.4 to 2.9 s, and that of most others 1 s |
| The delivery backlog excludes what saturated processors add | The uplink estimate fell below 1 MB/s on an unlimited link |

The changes were not timed apart, and the last one's benefit is inferred from the metrics alone. Separate machines have
3 to 13 ms of pacing growth at peak and uplinks of at most 1 Gbit/s, so only their core round changes, to at most
2.4 ms. That follows from the rules, and was not measured for this decision.

## Exploration

Each row is one run with 5 s of calm and 20 s of peak load, and the figures cover the last 15 s. Each group had a fresh
machine, so its first row is a first run. "Stopped" runs had switched and were ended before they drained. "Wait" is the
time for which the virtual processors waited for the host's, in processor seconds.

| Group | Variant | Wait | Goodput | Latency | Switch |
|---|---|---|---|---|---|
| A: db81d33 | S: statements above 15 ms of load, wait gain 6 | 71 | Stopped | | Yes |
| | Unchanged | 19 | 23,086 | 9,746 / 28,784 | Yes |
| | S | 43 | Stopped | | Yes |
| | S and T: target backlog 150 ms, uplink backlog ignored | 8 | Stopped | | Yes |
| | S, T, pacing gain 5, longer rounds | 8 | 25,586 | 6,700 / 16,994 | No |
| | S, pacing gain 5, longer rounds | 4 | 27,414 | 5,249 / 14,825 | No |
| | S with wait gain 3, T, pacing gain 8 up to 200 ms, longer rounds | 9 | 28,210 | 5,745 / 15,669 | No |
| | S, T, under a profiler | 32 | Stopped | | Yes |
| B: later hedges, cached keys, steep pacing, wait gain 6 | Rotating verifiers, longer rounds | 21 | Stopped | | Yes |
| | The same | 8 | 41,239 | 674 / 2,539 | No |
| | Longer rounds | 3 | 41,225 | 609 / 2,292 | No |
| | Rotating verifiers | 14 | Stopped | | Yes |
| | f rotating verifiers, longer rounds, S, T, pacing up to 150 ms | 11 | 39,113 | 650 / 2,520 | No |
| | Rotating verifiers, longer rounds, S, under a profiler | 9 | 40,644 | 837 / 2,753 | No |
| C: also the limit on copies, and longer rounds | U: uplink backlog ignored, more time for late lanes | 1 | 19,989 | 11,635 / 26,466 | Yes |
| | U | 6 | 39,989 | 531 / 714 | No |
| | Wait gain 3, statements only from designated verifiers | 46 | 30,717 | 3,657 / 15,008 | Yes |
| | U, rotating verifiers | 7 | 39,649 | 604 / 776 | No |
| | U, full batches 3 times as large | 10 | 40,116 | 566 / 712 | No |
| | That, steep pacing from 7 ms, target backlog 100 ms | 11 | 39,898 | 540 / 774 | No |
| D: the decision | A wait for statements beyond 100 ms counts as backlog | 27 | Stopped | | Yes |
| | The same | 7 | 39,848 | 561 / 728 | No |
| | **Unchanged** | 10 | 40,768 | 611 / 888 | No |
| | The whole delivery backlog counts | 142 | 31,971 | 3,288 / 10,404 | Yes |
| | A wait beyond 150 ms counts as backlog | 637 | Stopped | | Yes |

Group A's finished runs were invalid for their schedule lag. In the bold run, verification took 10.5 cores, transport
6.1, the API 3.8, the generator and auditors 4.2, the ledger 2.2, the core 1.9 and the vote log 0.8.

## Wrong guesses

- **That tuning could save group A.** Once the latency passed 1 s, goodput halved and TLS handshakes appeared in the
  profile, which fits a hedge by every client ([credit-and-waiting.md](credit-and-waiting.md)).
- **That the fixed verifiers were the bottleneck.** Rotating them for each batch saved at most 0.5 cores, and raised the
  wait for validity from 74 to 151 ms.
- **That first runs fail because grants ignore the verifiers.** Owners discard the f lowest grants, so the backlog of
  f + 1 verifiers is nearly invisible. Counting the others' wait as backlog lowered the median estimate to 21 MB/s
  within a second, but the run still switched. It was dropped.

Not tried: f + 1 accept or notarize votes as proof of validity. Late statements caused under a tenth of the
verifications in the runs without a switch in groups B and C, which bounds the gain there.

## Open

- In a first run, the vote log's thread takes about twice its usual processor time. The likely cause is that the host
  supplies each page of tmpfs on first use. The capacity is then far below the 34 MB/s that are granted after an idle
  time, and the deadline of 1 s expires before the grants have fallen.
- A switch makes an overload worse. The ledger's re-read takes 1.7 to 3.5 cores, and relay penalties and refused batches
  multiply. Optimistic mode then returns while the overload lasts, and aborts again after 4 to 11 s.

## On separate machines

Single runs on one cluster of 31 noisy machines, p50 / p99 in ms. They suggest that these rules steady the tail at peak load and cost
latency during a failure. One run each cannot separate that from the hosts' noise, so alternate the two commits before building on them.

| | Before, about `9febf3b` | `97ab834` |
|---|---|---|
| `machines_peak.toml`, sustained | 328 / 711 | 351 / 562, the median of three |
| `machines_failure.toml`, the 10 s after the pause | 531 / 1,378 | 634 / 2,280 |
| The same, in BFT mode | 391 / 796 | 476 / 2,050 |
| The same, after the restart | 550 / 2,214 | 479 / 844 |
