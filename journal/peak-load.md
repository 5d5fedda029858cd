# Getting 31 validators to 40,000 tx/s on one machine

Commit gaps in this entry counted late certificates as progress, so they are lower bounds ([correction](commit-gap.md)).

## Problem

The first run of `peak.toml` switched to BFT mode 2 s into the burst and reached 17,700 tx/s. A
12-core simulation ran beside it, but a quiet rerun also switched, with 2,200 tx/s in the first 5 s.

All figures here are single runs of a shortened `peak.toml` (3 s calm, 9 s at 40,000 tx/s) with compilers
running at idle priority, unless stated. They guided the work; `baseline.md` has the figures of record.
The machine's 32 cores are hardware threads on a shared host: a multiplication loop took 0.45 s at best,
and up to 0.93 s with 32 copies. The design's roofline (9 cores) assumed whole cores.

## Steps

| Change | Goodput, tx/s | p50 / p99, ms | Validators, cores |
|---|---|---|---|
| First version | 4,000 in the first 4 s, and a switch | 3,600 / 6,000 | 24 |
| No transparent huge pages in the allocator (and a 10 s purge delay) | 39,400 | 666 / 913 | 26.2 |
| Vectorized signature verifier, cheaper ledger thread, fewer lane walks | 39,800 | 638 / 909 | 23.6 |
| Overload fixes below | 39,800 | 642 / 954 | 25.4 |
| Pacing 10 to 20 ms, verification rounds 3 to 6 ms, core rounds 1 to 2 ms | 39,700 | 535 / 671 | 23.9 |
| Commit votes share a packet under congestion; pacing follows twice the queueing delay | 39,800 | 526 / 673 | 24.3 |

Changes within a row were not measured separately. The last row is within the noise; we kept it for the
overloaded case, where it cuts control packets by up to half, and have not measured that.

- **Huge pages.** mimalloc asks for 2 MiB pages. When a burst grew 31 heaps at once, zeroing them, with
  a fault to the hypervisor for each, was 31% of all CPU.
- **Tried without gain:** no spare verifiers and a longer wait for their statements (verification 7.5
  to 7.2 cores, latency worse); a 10 s purge delay in the allocator on its own (546 against 535 ms).
- **Wrong guess:** that packets were the main cost. With pacing near 60 ms the machine was still
  saturated. Costs per byte and per request dominate.
- **A trap:** an incremental build without LTO made the vectorized verifier slower than the one it
  replaced (11.4 cores against 7.4), because its field arithmetic was no longer inlined.

Where the cores go in the last row: transport 7.8, verification 5.6, API 3.3, load generator 3.2, core
3.2, ledger 2.5, vote log 1.0, auditors 0.9. The machine is saturated, and threads wait twice as long as
they run. The gap between 526 ms and the 241 ms floor has not been broken down.

## A backlog in BFT mode sustained itself

`ten_crashes.toml` never recovered while the ten were down: 28,000 tx/s, p99 36 s. We first blamed the
SDK's probes and the lanes' refusals, relaxed both and enlarged the windows. That made it worse
(11,000 tx/s and a 17 s commit gap), and the branch counters then showed five loops:

| Loop | Fix |
|---|---|
| In an open view every validator built its own full block and then the winner's, 50,000 to 100,000 requests each. | Open views order at most 512 KiB per lane. |
| Such a slow view made batches "overdue", which opened the next view. | Only a led view can neglect a batch, and only one that was available when it began. |
| A late fetch was repeated to one holder after another. Two thirds of the received bytes were copies. | Backoff, and no fetch while the owner's link is delivering. |
| The vote log rewrote 300 MB of uncommitted batches after every 64 MiB, using 5.5 cores. | Rotate only after four times the snapshot's size. |
| Each of ten crashed leaders cost a nullified view and an open one. | Validators whose history the handover lacks are skipped as leaders. |

With all five, and the SDK's timeout following recent latency: 40,500 tx/s and p99 1.9 s with ten down,
and no nullified view. They were applied together.

## The seal starved under load

A proposer put late batches before a permitted seal, to bound a commit gap that the simulator had found.
At peak load some batch is always late, so the system stayed in BFT mode until the load ended, and
re-read its ledger every 2 s meanwhile. Now that order applies only in open views.

## Ideas not tried

- Take verification off the critical path: let the accept votes of f + 1 fixed verifiers be their
  statements, and have H2 cut the init history at the first invalid block. That needs exactly f + 1
  verifications and no wait.
- Designate verifiers by load. With Zipf skew, validator 12 verifies 75% of all requests and validator 30
  verifies 13%.
- Stripe each lane over several connections, so that one lost packet delays one batch.
- Relay commit certificates to near neighbors.
- Overwrite vote log files in place. Fresh tmpfs pages cost 0.65 s per GB here.
