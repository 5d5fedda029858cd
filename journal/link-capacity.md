# Using more of the link

Model-made experiments, in single runs. Latency is p50 / p99 in ms.

## Problem

`gigabit_capacity.toml` ended at 97,000 tx/s, because grants stopped at 0.7 × 0.8 of the link, and counted unpacked bytes.

## Changes

We ran it at a quarter of its rates and link speed, so the last phase offers 35,000 tx/s, and the old limit is 24,300.

| Change, cumulative | Where | tx/s | Latency |
|---|---|---|---|
| Packed bytes, and 0.8 × 0.9 | Processes, shared machine | 30,943 | 490 / 4,800 |
| Measured replies; a lane uses relays above the lanes' total rate, not above 9/8 of it in unpacked bytes | Simulator | 33,299 | 290 / 1,100 |
| 0.8 × 0.95 | Simulator | 34,131 | 237 / 721 |
| **The same, and relays above 0.95 of the total rate** | Processes, load average 90 | 32,557 | 553 / 2,050 |
| 0.83 × 0.92; not kept, because headers and parity add 15% to the 83% | Simulator | 34,875 | 196 / 299 |
| The bold row with three copies | Processes, load average 290 | 32,437 | 643 / 2,353 |

That corresponds to 130,000 tx/s at 1 Gbit/s. The one run at full size reached 96,560 tx/s on a machine with a load average of 109, where
processors were the limit and uplinks carried 600 Mbit/s.

A relay had reserved four times its lane's rate for replies, where they took half of it. And the threshold for relays exceeded the uplink, so
the second and third busiest lanes were throttled while others had spare capacity. With up to ten validators an owner now sends three copies and not four.
Copies for closed links no longer count: with f validators down they took a third of each budget. Those two were not measured alone.

Larger budgets also serve colluders: `relayed_chains_with_full_pipeline` rose to 5.2 s in seed 1. So a relay forwards at most 1.25 times the
lanes' total rate or the reservations, and background fetches get a quarter of the fetch window. That was not enough:

| Rule | Seeds of 12 over 5 s | Longest wait, s |
|---|---|---|
| None | 2 | 6.1 |
| No relaying, early ordering or background fetch for penalized owners, and a shorter relay queue | 1 | 5.2 |
| A relay drops an assignment that is larger than an honest one. Not kept: colluders would assign fewer | 0 | 4.4 |
| It truncates such an assignment. Kept as a bound, with no measured gain | 2 | 6.1 |
| The old fractions, always | 0 | 3.7 |
| **Truncation, and the old fractions while a peer is penalized** | 0, and 0 of 6 further seeds | 4.95 |

Colluders that flood without a provable fault still meet the higher fractions. We did not search for such a strategy.

## Relays cost no latency at peak

`search/peak.toml` in the simulator had 284 / 379 whether an owner used half or 80% of its batch rate for direct copies. Its busiest uplink carried
620 and 836 Mbit/s. The threshold stays.

## Load steps need no change

The p99 of 2,376 ms in the second phase of `region_outage.toml` belonged to the requests in flight when the outage began. Without the outage, the
simulated first second after the step has 278 / 374, against 270 / 367 before it. A burst from 10 to 40,000 tx/s has 284 / 379 in its first
second and afterwards.

## K10 stays open

The capacity estimate needed 4 s to rise from 38 to 108 MB/s, because the first backlog reset its speed of growth. Only a backlog that closes the
send windows does so now. The longest wait in the second second after the outage is 4.9 to 5.5 s in five versions, and was 6.5 s.

A trace shows that the late requests belong to the busiest clients. Lanes share the capacity equally, members share a lane equally, and streams
share a member's credit equally, so the largest backlog ends last, whatever its age. An order by age would give a flooding member priority, because
its requests are always the oldest. A design that we did not build: weights by backlog at all three levels, only for some seconds after
a pause of commits, which every validator observes and no member can cause.
