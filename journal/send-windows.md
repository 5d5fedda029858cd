# Send windows, and the work that overload wasted

## Problem

Overload still switched modes ([saturated-machine.md](saturated-machine.md)): 11 times in `saturation.toml`, 6 times in a
machine's first `peak.toml`, and twice on 31 machines. Documents got 95 tx/s where the links carry 270.

Latency is p50 / p99 in ms. "The machine" has 32 hardware threads without AVX-512 IFMA, a fresh one for each series, and runs all 31
validators on tmpfs. A short peak is 3 s of calm and 20 s at 40,000 tx/s. Figures are single runs.

Metrics for each second at commit e06d4d9, on a host that took up to 12 of the 32 cores, and reading the code showed these causes:

| Observation | Cause | Change |
|---|---|---|
| Voters waited 130 to 930 ms for validity, while the median backlog was often under 40 ms | Grants saw only each validator's own queues | Peers acknowledge a batch once it is valid, and the owner's median delay counts as backlog |
| The abort came 1 s into a burst, while the estimates were still 14 to 24 MB/s | A rate with a second of feedback bounds nothing | A send window per lane |
| The estimate then stayed near 3 MB/s for 10 s, with up to 7 idle cores | Each short congestion reset the remembered capacity to the reduced rate, and growth above it paused | The estimate follows the mean rate of arrival, and always grows without a backlog |
| An estimated tenth to a quarter of the batches got too few statements, so all 31 verified them | Verifiers were ranked by local rates, with the own lane's *demand*. Under overload each saw itself as busy, and resigned | Each reports its own rank, with hysteresis, and overlaps with its successor |
| The wait for validity was 540 ms in a burst's first second | Statements went only to peers that had already asked | A peer that starts to ask gets those for all held batches |
| Verification took 13 cores at 4,500 tx/s | Queued jobs ran although statements had arrived | Overdue batches wait in the core, and a validator stops verifying on receipt at its first backlog |
| On 31 machines the busiest uplink estimate was 17 of 52 MB/s | It followed the used rate after any late batch | Deleted. The window covers a slow uplink |
| The ledger check took up to 11 cores after a switch | It had no rate limit | 12 MB/s during an overload, which also postpones the return |
| In simulation, grants needed 1.2 s to follow a step of all lanes | A declared demand counted only once the lane used its grant | It counts until the lane should have met it |

## Options

A window alone was considered and not built. Lanes with different delays would share unfairly, a faulty owner ignores it, and
after an idle time it needs a size, which only grants know. So grants stay, and hold the steady state at 100 ms. The window acts above 150 ms.

What counts as late trades goodput against the deadline. Eleven complaints of one cause within 1.2 s abort.

| Peer | Normal delay | First short peak: tx/s, complaints | Second: latency | 32,000 tx/s on 14 cores: tx/s, switches |
|---|---|---|---|---|
| Median, with the old ranking of verifiers | 30 ms and a pacing interval | 25,315, **switched** | 646 / 957 | |
| Median | The same, up to 130 ms | 35,884, 31 | 539 / 696 | 21,468, **1** |
| The quorum's slowest; the host took up to 10 cores | 50 ms | 21,231, 11 | 2,145 / 12,599 | 16,481, 0 |
| **Median** | **70 ms** | 32,340, 22 | 577 / 862 | 20,324, 0 |

From the second row, f + 1 votes also prove validity, so that row's gain is not the ranking's alone.

## Each change by itself

Simulated, with one rule turned off. "Starved" is a short peak on 12 shared cores without IFMA, where e06d4d9 switches after 2.6 s with
11,097 late batches. "Links" is `link_overload.toml` with twice the links' speed configured.

| Turned off | Starved: late batches, complaints | Links: tx/s, switches |
|---|---|---|
| Nothing | 4,898, 0 | 14,080, 0 |
| The send window | 5,708, 2; in a burst of 2 s, 8,327 against 4,291 | 11,683, **1** |
| Trust in a declared demand | 4,716, 0 | 10,715, **1** |
| The limit on overdue verifications | 5,378, 0 | |
| Statements for held batches | 5,195, 0 | |

The last two gain little there, and goodput varied between 12,000 and 14,700 tx/s in no order. The ranking, the new estimate and the
check's limit were not measured apart. Trust costs something: ten false demands raise the p99 of the first 3 s from 370 to 1,155 ms, and then have no effect.

The limit on a lane's growth is deleted. Without it a simulated `machines_overload.toml` carried 53,306 tx/s instead of 52,262, with the same
latency for small members. With the uplink estimate, that is two rules deleted for the window.

A build's backlog no longer includes its wait for data, which a leader controls. No test isolates that.

## Disks

A saturated disk, which no workload had, switched after every return. A commit waits for three fsyncs, so a backlog at the target
already missed the deadline. And when votes slowed, no fsync was pending, so the backlog read as zero. Simulated switches, with 1,000 documents/s for 6 s:

| Rule | 100 MB/s | 60 MB/s | 30 MB/s |
|---|---|---|---|
| Before | 8 | 9 | 11 |
| An fsync with each heartbeat | 6 | 9 | 11 |
| That, and the excess counts twice | 0 | 4 | 9 |
| **That, and three times** | 0 | 0 | **8** |

## Less work per request

On the machine, verification takes 10 of 26 cores, for 13 checks per request where 11 are the minimum. A third of it is the square root that
decompresses R, which the library does not vectorize. Rounds of 1,024 signatures and 20 ms saved 0.7 cores and added 13 ms to each verification:
530 / 683 against 539 / 696. They were not kept.

## Result

Commit e4c5172 on one fresh machine, in this order. Every run certified every request, with no violation.

| Run of `peak.toml` | Commit | First 5 s | Sustained | Switches | Validators, cores |
|---|---|---|---|---|---|
| 1, the machine's first | e4c5172 | 3,277 / 18,374 | **2,744 / 32,666** at 34,248 tx/s | **1** | 27.3 |
| 2 | 925bb33 | 602 / 754 | 596 / 932 | 0 | 27.3 |
| 3 | e4c5172 | 558 / 747 | 524 / 677 | 0 | 26.3 |
| 4 | 925bb33 | 649 / 859 | 668 / 1,085 | 0 | 27.7 |
| 5 | e4c5172 | 644 / 855 | 574 / 796 | 0 | 26.1 |
| 6 | 925bb33 | 683 / 1,045 | 682 / 1,246 | 0 | 27.7 |
| 7 | e4c5172 | 540 / 762 | 548 / 936 | 0 | 25.9 |

The p99 is lower in each of the three later pairs. **The first run still misses its target:** it aborted 1.5 s into the burst, and stayed
in BFT mode. Three earlier first runs did not switch, with 11 to 31 complaints, so this is near the limit. In those, the kernel took 10 to 15 cores
instead of 5, and the increase was mostly in the threads that write to tmpfs. The baseline had no first run.

| Workload | Goodput of the phases from the overload on, tx/s | Switches | Longest gap, s | Other figures |
|---|---|---|---|---|
| `saturation.toml`, run 8 | 47,406; 55,703; **43,759**; 53,361 | 0 | 0.30 | The worst is **79%** of the best. Done after 66 s, where the best implies 57 |
| `saturation.toml`, run 9 | 59,402; 63,563; **55,551**; 62,019 | 0 | 0.24 | **87%**. Done after 53 s, against 50 |
| `link_overload.toml` | 9,778 | 0 | 0.12 | Last p50 171; 266 MB |
| `document_overload.toml` | 267 | 0 | 0.17 | Last p50 167; 579 MB |

**Saturation misses the target of 95%.** Its worst phase offers 240,000 tx/s, where the validators got 1.3 to 2.6 fewer cores, presumably lost to the
generator. The links' goodput equals what the configured speed permits, and what e06d4d9 carries in simulation. An older version had 12,493 tx/s
([credit-and-waiting.md](credit-and-waiting.md)). The last two rows ran at the same time, on separate cores.

`one_core_overload.toml` offers only 1.3 times what an otherwise idle core carries. With `--load-scale 2.4`, at commit bd058a4, it carried 11,657 and then
11,488 of 36,000 tx/s, with no switch and a longest gap of 0.35 s. The backlog drained in 184 s, where that rate implies 186 s.

## Open

- What is sent before the first late acknowledgement takes about 0.5 s. At over twice the capacity, that can miss the deadline.
  `slow_validator.toml` on 14 cores starts at 40,000 tx/s: it aborted once, after 1.7 s, then carried 17,845 tx/s and returned when the
  backlog ended. It had fallen to 6,458 tx/s with 12 switches, on another machine. The run is invalid for its schedule lag of 309 ms.
- For the same reason, links with a third of the configured speed switch in simulation.
- Without the uplink estimate, a link that is slower than configured lowers its lane's rate, and does not cause more relaying.
