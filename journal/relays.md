# Relays carry a busy lane

## Problem

The busiest member sends 6.7 MB/s, which is 1.6 Gbit/s in 30 copies. Refusing its clients cost about 250 ms of p99.
The prototype in `skew.md` had fixed regions, no quota and no answer to a faulty relay.

## Design

- **The frame names the recipients.** Assignments in heartbeats would race with the batches, and could not change per batch.
- **The recipient checks the owner's signature.** Otherwise a relay could fill an honest lane's room and rate with forgeries.
- **Heartbeats say how far each lane has arrived.** With the echo, that gives the owner each batch's lateness in its own
  clock, and needs no loss report. A liar can reroute only itself.
- **Groups are chosen per batch,** farthest recipient first, so that the validators near the owner remain for whoever is left.

## What failed

Simulated `machines_peak.toml`, the first seconds of peak load, one run each. Admission changed between the rows too.

| State | Goodput, tx/s | Cause |
|---|---|---|
| 35% of the uplink for own copies, and direct copies when no relay has quota | 28,100 | The busy members share a site, so they relayed for one another: 500 Mbit/s there, 150 elsewhere |
| Hidden detours are used from 20%, and visible ones from 35% | 27,400 | Fetch answers filled the busiest uplink (`fetch-storms.md`) |
| Answers are limited, and near relays cost extra | 30,900 | A slower lane made larger batches. 300 KB to 14 peers takes 60 ms, which looked like a backlog and slowed it further |
| A batch is full at 20 ms of the uplink for all peers, about 35 KB. Only a delay to nearly all peers is the owner's backlog | 36,000, all that was offered | |

Two thresholds are needed because every relay costs 50 ms on uniform links, and nothing on `world`.

On machines, a relay whose host took half of its time delayed its whole site. Heartbeats now carry each relay's queueing delay.

## Not built

- Relays of relays. With 100 validators a group can have 50 members.
- Shorter announcements in BFT mode, which take 30 Mbit/s per validator.
- Leaders near the quorum. Voters must agree on who is skipped, and the ledger holds no round trips outside a seal.
