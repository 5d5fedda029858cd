# Where the main job's milliseconds went, and routing by slack

## Problem

`machines_peak.toml` took 351 / 562 ms (p50 / p99) against a floor of 239 / 332. On other clusters the same commit, e06d4d9,
had a p99 of 625, 1,151 and 4,059. The stage histograms of all 31 machines, read side by side, showed why.

Unless stated otherwise, each figure is one run of that workload shortened to 22 s, on 31 virtual machines, **without the history
checker**. Clusters differ, so compare only within a table.

## Causes

| Observation | First guess | Cause | Change |
|---|---|---|---|
| The busiest member's batches took 350 ms to appear in a proposal, and its neighbor's 102 | The penalty for late lanes. Wrong: the sequencer never raised it | Connections took turns on the uplink, so its whole queue formed at the largest flow, the copies for the leader | The oldest batch goes first (`uplink-scheduler.md`) |
| The two busiest validators waited 65 to 100 ms per block for validity | | They asked for statements only intermittently, and none came for the batches in between | f + 1 votes also prove validity. The wait's timer and the second saturation signal are deleted |
| Relays dropped 2.4 honest batches per second, and 2,875 in an overload, which then switched modes | | A relay's quota fell at once when its own lane grew | The enforced quota falls gradually, and a relay reports its overdraft as delay |
| Sao Paulo, whose vote completes the fast path for Singapore, waited 18 ms for data | | Owners relayed to the farthest peers and sent directly to the nearest, which have 70 ms to spare | Routes and the uplink's order follow each copy's slack |
| After that, Europe waited 20 ms for data | | We had divided a relay's overdraft by its spare rate, so a short burst looked worse than a detour through Dubai | It is divided by the uplink's rate |

| Cluster | State | Latency |
|---|---|---|
| A | e06d4d9, as the machines' first run | 434 / 4,059 |
| | Votes as validity; overdraft as delay | 389 / 1,627 |
| | The oldest batch first | 344 / 581 |
| | Half of the uplink for direct copies, not 30% | 343 / 483 |
| B | The oldest batch first | 363 / 492 |
| | Slack, with send windows and sliding parity; under a profiler | 351 / 485 |
| C | The corrected relay delay | 327 / 419 |

Slack alone was timed only in the simulator: 299 / 404 with neither slack nor the larger direct share, 289 / 389 with that share,
and 287 / 381 with both. Larger groups, or other thresholds for a direct copy, changed at most 2 ms.

## What gained nothing

Eight runs on cluster C varied seven settings as an orthogonal array, so each was on in four. The first run, with none, had
327 / 419. The others had a p50 of 323 to 330 and a p99 of 424 to 456.

| Setting | Change of the mean |
|---|---|
| 36% of the uplink for direct copies | -2 / +7 |
| A lower priority for verification and index flushes | +3 / 0 |
| Short scheduler slices for the transport, core, ledger and log threads | +2 / -4 |
| Verification rounds of 2.4 ms, which cost 0.08 cores more | -3 / -1 |
| 77% of the uplink for batches, not 70% | +2 / +12 |
| Core rounds of 1 ms | -2 / +19 |
| Less growth of the pacing interval, and batches every 14 ms | -2 / -1 |

Single runs had suggested that the priorities gain 15 ms. On cluster A, blocks every 12 ms were slower than every 20 ms, and
relying on statements at any load halved the verification time and added 50 ms.

## What remains

Each request waits about 16 ms for verification and its batch, and 12 ms for a block. Three fsyncs and two builds take
about 15 ms. A quorum in Europe needs all 21 nearest validators, so it waits for the slowest of them in both rounds, on
machines that are two thirds busy and lose 3% of their time to the host. With one slow validator the fast path fails, and
the floor of the p99 rises from 332 to 420 ms.

## BFT mode and the handover

| Leader | London | Frankfurt | New York | Dubai | Singapore | Tokyo | Sao Paulo | Sydney |
|---|---|---|---|---|---|---|---|---|
| Floor, one validator down | 227 / 420 | 236 / 420 | 257 / 420 | 285 / 450 | 330 / 482 | 380 / 475 | 371 / 522 | 430 / 525 |

Terms now rotate only through the validators near a quorum. Voters must agree on those, so they derive from the round trips in
the last seal. A leader could not name its successor, because the vote does not cover that field. The price is that f colluders
can be f of the f + 1 leaders, by reporting short links among themselves. They could already become the sequencer that way, and the
deadline bounds both. We did not time the placement alone.

The busiest member led at 12 blocks per second, and so held its term for 8 s. A leader now uses the median validator's interval.

Each term ends with a pause of about 170 ms. Longer terms would change what a stored nullification covers, and pipelining across
terms would let a faulty leader split the next open view. Neither was built.

The handover block took at most 512 KiB per lane, so the busy lanes waited for the next one. With the limit lifted, the p99.9 of
the 10 s after a pause was 1,298 ms against 1,743, although the latter was the machines' first run. A silence timeout of 400 ms
gains 100 ms more in the simulator. We kept 500, because these hosts stall a machine for almost 400 ms.

## 100 validators

100 machines of 4 cores, 10,000 clients and `member_skew = 1`:

| Shortest interval of blocks, batches | Result at 40,000 tx/s | Control, Mbit/s |
|---|---|---|
| 20, 10 ms | 1,108 / 9,920, at about 36,000 tx/s | 90 |
| 45, 36 ms | 603 / 1,751 | 75 |
| **64, 51 ms** | Full goodput, and a mean of 480 ms from verification to commit. Client latencies were not recorded | 35 |

The last two rows also halved the measured queueing delay, which the product does not. The intervals now grow with the validator
count. In the last run 32 validators were then paused, and the others committed about 35,500 tx/s. The targets of 350 / 500 and
40,000 tx/s are missed. At 45 ms the sequencer sent 243 Mbit/s of control traffic, so proposals need shorter tips or relays.

## The throughput limit

31 machines of 8 cores, MTU 60,000, `member_skew = 0` and `uplink_mbit_s = 5000`, at 5597fa6, with 5 s per load:

| tx/s | 33,000 | 66,000 | 99,000 | 132,000 | 165,000 | 198,000 |
|---|---|---|---|---|---|---|
| Latency | 315 / 407 | 328 / 418 | 339 / 447 | 392 / 509 | 419 / 553 | 1,004 / 3,395, and a switch |

At the last load the tunnel's one thread was 56 to 84% busy, and the transport thread about 60%. 300,000 tx/s would need 1.5 times
as much. The machines carry about 1.3 Gbit/s, so this is also an overload of links far slower than configured, and **it switches
modes**: relays and fetches add to the full links. With `uplink_mbit_s = 600`, 300,000 tx/s offered gave a steady 59,000 and no switch.
