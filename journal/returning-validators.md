# Returning validators

The runs and their analysis are model-made. Unless stated, each figure is one run on ten cores of a machine that other builds shared.

## Problem

After a partition a validator admitted clients, fetched live batches and led terms while it was hundreds of blocks behind
(K460, and steps 1 and 4 of [K357](bugs/bug-k357-collapse-after-return.md)). Each of f such validators also took its whole gap from the voters.

## How a validator knows that it is behind

| Measure | Verdict |
|---|---|
| 128 blocks below a certified head, as before | Blocks are rare under congestion, and heads are resent only every 25.6 s |
| The ledger time up to a certified head | After an idle hour, one liar that forwards the next certificate early would prove a lag of an hour |
| The peers' report of when they committed its next block | Right after idle time, but a round trip old, and it grows if only its own heartbeats are lost |
| The smaller of that report and the ledger time between the heads, of f + 1 peers | Chosen |

Only the last was built. A quorum counts as alive with any message, so the first version still admitted clients with a lag of 15 s before the
heartbeats arrived. It now refuses while over f heartbeats are old. Leadership passes on through the successor of a planned stop, with no new rule.

The first thresholds made the stages alternate: live traffic slowed the last import, the lag passed 4.8 s again, and the stored batches were wasted. And
one import brought the lag under 1 s for a moment only. The limit is now doubled while it is subscribed, and clients wait until its fetches resume.

Its uncommitted batches of before the partition are delayed until it subscribes, and are not dropped, because its next batch extends them. A new incarnation would drop
them, but the API would then have to fail their pending requests. That was not built.

## Sharing chunks

| Option | Verdict |
|---|---|
| Each downloader follows the previous one's ledger | Not built: each hop adds an import, so by estimate the tenth ends 15 s later |
| A downloader serves what it has imported | Kept, but alone they served only 5% of the bytes, because all are at the same height |
| Each chunk is assigned to one downloader, which fetches it for all | Chosen. It needs no new frame |

A member's receipt is its own, so it verifies a chunk before it passes it on. Peers can make it fetch only chunks that it needs within eight ranges.
Ranges whose mean entry size lies on different sides of a power of two are cut differently, and are then not shared.

## Measurements

Ten validators on the reference geography and links of 100 Mbit/s, three of them cut off for 16 s, records of 4,400 bytes. The rows of a pair ran at the same time.

| Pair | Build | Load, real link | p99 after the return, ms | Catch-up, s | Sent by voters, MB |
|---|---|---|---|---|---|
| 1 | ef10ebd | 800 tx/s, 100% | 2,111 | 16 | |
| 1 | With the stages | | 990 | 13 | |
| 2 | ef10ebd | 1,000 tx/s, 65% | Goodput 0.38, stopped | | |
| 2 | With the stages | | Goodput 0.57, stopped | | |
| 3 | Also the link estimate, standby connections and the rate limit | 800 tx/s, 100% | 838 | 25 | 535 |
| 3 | Also shared chunks | | 986 | 17 | 293 |
| | As the first of pair 3 | 1,000 tx/s, 65% | 13,748, goodput 1.01 | 57 | 888 |
| | Also shared chunks | | 16,209, goodput 1.03 | 51 | 554 |

At 65% the links are overloaded before the return, with a p99 of 11 and 20 s, and the download gained on the ledger only when the load ended.
Imports there came 20 to 55 MB at a time, because each range waits for its slowest source. The voters' bytes include challenges.

**The rate limit's gain was not measured alone.** A congested source serves the rate of the lanes, so q sources give each of f peers twice the
ledger's growth. It may be why pair 3 is slower than pair 1.

### 31 validators

One valid run of `region_outage.toml`, with priority on all 32 hardware threads, and with the other changes of this release up to e9f1437.

| | 0.3.0 | Now |
|---|---|---|
| p99 while the ten catch up, ms | 2,841 | 797 |
| Catch-up, s | 16 to 31 | 13 to 15 |
| Optimistic mode after the return, s | 43 | 28 |

For ten gaps of 340 MB the voters sent 1.2 GB, challenges included, and the ten 2.5 GB. Four terms passed to a successor, and no view was nullified in those 30 s.

**`catch_up_4gb.toml` has no usable figure.** At a load average over 120, ef10ebd had a higher p99 while the validator was down than while it caught up, 835 against 632 ms at half
the load, and the time limit ended the run of the new build.

## Cost per record, and one import

For 4.3 GB of 512-byte payloads, a profile gave the sources and the downloader together 3.5 µs per record, of which over a third is the SHA-256 that T3 requires
at both ends. The import added about 0.8 µs. So we did not optimize either. Meanwhile the sources' re-read (S1) used more processor time than the download.

Catch-up, followers and replicas already shared the import. Backups and restores now use it too, and their own writer of commits without
certificates is deleted, so such a commit is written twice. Repair takes the same `VerifiedRange`, but keeps its own writer: it overwrites below the
head, on another thread, and changes no state.

## Restarts and membership

One run each of 2fde8a8, with priority on all 32 hardware threads while builds ran. The calm p99 was 525 and 578 ms.

| Workload | p99 by phase, ms | Commit gap, s |
|---|---|---|
| `rolling_restart.toml` | 596 to 769 | 0.42 |
| `membership_change.toml` | 875 with the addition, **1,351** with the removal | 0.59 |

With eleven validators the removal gave 1,077 and 1,029 ms. The second run had no nullified view, and 0.8 s passed from the abort to the seal, which fits the
[seven delays](live-set-change.md) with a quorum of eight. With 32 the validators used 28 hardware threads in the second after the seal.

## Older bugs

- **K71 was an error of measurement.** The counter includes challenges among the other validators. They sent 30 MB in 24 s while the downloader was still down. Its download of
  41 MB then took 24 s in each of four runs, in which its link can carry only 45 MB.
- **K345.** The seed passes since the stages were added, with the simulated download unchanged. Its timing differs now, so that does not prove the cause gone.
- **K309 and K139 stay open.** In their tests the validator votes 3.0 and 4.6 round trips after its start, and one that missed nothing after 4.1 in the second. The first commit
  needs over two more. At their round trips of 1 s and 600 ms, only a start-up query inside the handshake could bring that reliably under 5 s.
- **K9.** A start received 0.5 MB for a gap of 0.1 MB. Its test now also fails, and not as expected, above 40 KB per peer beyond twice the gap.
- **K8 and N4** were not traced, and did not occur. A campaign of 1,200 new seeds had no failure, no gap exceeded 1.1 s in the completed runs above, and all six set changes took effect.
