# Release 0.4 on separate machines

## The question

31 validators at 40,000 tx/s saturate a 32-core machine, so its runs measure processor queues, and their packets never leave
the loopback interface. Does the design of 0.4 hold when each validator has its own processors and a real packet path?
In particular: is K357's collapse gone, does optimistic mode return under load, and what does a key rotation cost?

The smallest cluster that answers this has 31 validators of 4 cores, and one load machine at each of the 8 sites.

## Method

MTU 1500, the round trips of `world.toml`, 0.1% loss between sites, and `uplink_mbit_s = 600`. London's load machine has 8 cores. Traffic passes
through a tunnel on the same cores. Each run starts on an empty ledger and has its history checked. Metrics, threads, traffic and steal time are
sampled every second. Latency is p50 / p99 in ms. The runs and their analysis are model-made.

## First cluster: fcb6b2b

No run had a violation. A fault in our scripts left six load machines out of a first rotation run and prevented a run of 0.3.0; both were repeated.

| Run, in order | 40,000 tx/s | 10 tx/s |
|---|---|---|
| `machines_peak.toml` | 346 / 621 | 290 / 358 |
| The same on 0.3.0 | 353 / 514 | 270 / 364 |
| `machines_peak.toml` | 340 / 494 | 289 / 364 |

`machines_failure.toml` had p99s of 3,004, 1,362 and 950, and a gap of 0.85 s. K357's collapse did not occur, but optimistic mode did not return under load.
The rotation had 492 / 1,601, a gap of 0.31 s, and optimistic mode after 20 s.

| Observation | Cause |
|---|---|
| Calm: the busiest member had a p99 of 715 and its neighbors 410 | Its validator sent 44,000 packets/s, with 0.7 idle cores. A validator with 34% steal time had 623 |
| The outage's first seconds | The abort came 2.2 s after the partition, and 5 s later a live leader was nullified |
| While it lasted, seconds with a p99 of 1,260 to 1,500 among others of 770 to 910 | Each term went to a silent leader first: seven open views in 25 s |
| Four of the ten caught up only after the load | The ten sent 2.2 Gbit/s of blocks to one another, and the 21 others 1.4. One with 2 idle cores received only 190 to 400 Mbit/s, probably from slow peers |
| Rotation: the seal's second had a p99 of 974, later ones up to 2,120 | The new set's terms went to Sydney, Dubai and São Paulo ([set-change-state.md](set-change-state.md)). One validator lost half of its processors to its host, and needed 11 s for its ledger check instead of 3 |

## The second question

Do the changes made for those causes hold on separate machines, and what limits the load there? One machine cannot carry 100 validators
beyond 2,000 tx/s: do 100 carry 40,000 tx/s from 10,000 clients, also with 33 crashed? That takes the same cluster, and then one of 100 validators.

## Second cluster

The build is 500557e with the seven consensus commits from "Collect votes once per site" on. Every request was certified, with no violation.
Time allowed only these runs, so the comparison lacks three of its six, and the failure its second.

| Run, in order | 40,000 tx/s | 10 tx/s | Cores | Steal time in cores: median, highest, validator 0 |
|---|---|---|---|---|
| `machines_peak.toml` | 326 / 481 | 271 / 366 | 31.9 | 0.23, 1.20, 0.12 |
| The same on 0.3.0 | 373 / 908 | 278 / 370 | 33.9 | 0.30, 2.26, 1.32 |
| `machines_peak.toml` | 327 / 481 | 277 / 354 | 31.6 | 0.30, 1.66, 0.22 |

The target of 290 / 400 is missed. That run of 0.3.0 is no fair baseline, because its busiest validator was starved; on the first cluster it had 353 / 514.

| Case | Result | Target for p99 |
|---|---|---|
| `machines_failure.toml`: the outage begins | 868 / 1,886 | 2,000 |
| It lasts | **729 / 3,612, with one commit gap of 2.55 s** | 900 |
| The ten catch up, in 20 to 24 s | **507 / 1,897.** Optimistic mode returned 10 s after the load | 1,000 |
| `machines_rotation.toml`, with 1.5 cores of steal time on the rotated validator | **363 / 1,055**, a gap of 0.38 s, optimistic mode after 12.4 s | 1,000 |

| `machines_capacity.toml`, offered tx/s | 50,000 | 57,000 | 64,000 | 72,000 | 85,000 |
|---|---|---|---|---|---|
| Goodput of those 8 s | 48,421 | 56,642 | 62,563 | 69,208 | 73,099 |
| p99 | 565 | 624 | 849 | 1,745 | 5,676 |

The limit is the configured link. At 73,000 tx/s each validator receives 459 Mbit/s and sends up to 571, with 1.1 idle cores in the median.
The queues are at the three busiest members; the other sites keep a p99 under 900.

With exactly a quorum, every commit waits for the slowest machine, and most seconds had a p99 of 950 to 1,250. The gap began when voters nullified
the live leader's view as overdue. Its open view then waited for proposals and votes, and one validator for its own build. We did not isolate why.
That leader was nullified again as the partition healed, which set the last phase's p99. All ten were current 22 s before the load ended.

## 100 validators: a collapse (K650, open)

One run of `machines_hundred.toml`, with that build and nine load machines. **It failed, and has no checked history and no client latency:**
four load machines were still waiting for certificates when the cluster's time ended. The figures are medians of the validators' own metrics.

| Interval | Entries/s | Control traffic, Mbit/s | All traffic sent | Mean time from admission to commit |
|---|---|---|---|---|
| 15 to 44 s | 37,477 of 40,000 | 37, at most 140 (target 20) | 295 Mbit/s | 640 ms |
| 55 to 80 s, with 33 crashed | **3,550** | **385** | 518 Mbit/s, or 47,600 packets/s | 4,516 ms |

After the crash one validator logged stalls of 3.5, 16.6 and 15.7 s. The 33 restarted at 83 s, after the load, and stalls of 25 to 68 s continued for the
remaining four minutes. Control traffic filled the machines' packet rate while the link estimate stayed at 600 Mbit/s, and live peers counted as silent.
Which messages cause it is not traced. Some machines lost half of their processors to their hosts, and with exactly a quorum each one is needed.

## Set changes on one shared machine

Other work ran beside these. All certified every request with no violation, but in those marked * the generator missed its schedule, so they are invalid.

| Workload | Build | Highest p99 of a phase | Gap, s | Optimistic mode after, s |
|---|---|---|---|---|
| `membership_change.toml`: addition; removal | Before distant marks were kept | 1,249; 1,040 | 0.41 | 12.2; 4.5 |
| `upgrade.toml` * | The same | 4,231 | Not measured | 8.0 |
| `maintenance.toml` *, two runs | 44c3549 | 4,690; 4,738 | 0.79; 0.42 | 7.5 to 15.4; 6.6 to 7.8 |
| `upgrade_with_outage.toml` *, with a stale second binary that rebuilt every index | 44c3549 | 37,306 | 3.66 | |
| The same *, with the right binary | 44c3549 | 6,145 | 2.55 | |
