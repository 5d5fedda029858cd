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
