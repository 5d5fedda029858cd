# K357: goodput collapses when validators return

Reproduced and traced here; [link-estimate.md](../link-estimate.md) has the fix. The experiments and the analysis are model-made.

## Problem

On 31 machines, ten validators returned after 35 s at peak load. In one of two runs goodput fell to a third, and
commits paused for 8 and 10 s. That run has no samples, so **we do not know that it had the cause below**. The symptoms match.

## Reproduction

The trigger is a real link that is slower than `uplink_mbit_s`, and that live traffic already fills to about 70%.
`workloads/slow_link_return.toml` is the smallest case found. Its control has links of full speed.
`goodput_holds_when_validators_return_to_slow_links` is the expected failure.

In each run f validators are cut off, so exactly q vote. *Goodput* is the share of the offered load that commits after
the return. *Stall* is the median survivor's longest logged stall, and *gap* is `max_commit_gap_s`. All ran on an otherwise idle
machine with 32 hardware threads, the small clusters ten or eleven at a time. Most collapsed runs were stopped while they drained, so their
histories are unchecked. Runs marked * were invalid, and are no benchmark figures.

| Validators, load, `uplink_mbit_s` | Real link | Goodput | Pause, s |
|---|---|---|---|
| 31, 10,000 tx/s, 180 | 70% | 0.63 | Longest stall 3.3 |
| The same * | 100% | 0.99 | Gap 0.9 |
| 10, 1,000 tx/s of 4,400 bytes, 100 | 65% | 0.60, 0.42, 0.50 | Stall 2.4, 7.0, 8.3 |
| The same | 100% | 0.94, 0.98 | Gap 0.8, 1.0 |
| The same, two survivors at 70% of their processor time | 100% | 0.95 | Gap 0.8 |
| 7, as `slow_link_return.toml` | 60% | 0.48 | Stall 11.2 |
| 4, likewise | 60% | 0.93 | Gap 1.0 |

On a busy machine, `slow_link_return.toml` gave 0.67 with a gap of 2.1 s, so not every run has a long pause. Its control gave 1.00.
There, ten validators at 60% had a goodput of 0.12 and a stall of 24 s. At 70%, slow processors lowered it
from 0.80 to 0.56. The load simulator shows no collapse (0.96 at 60%, after a crash): its links have priorities and lose nothing.

## Cause

The pace of the uplink, the ceiling of the grants and the budget for answers all derive from `uplink_mbit_s`. With a slower link the
queue forms in the network, where no priority applies. `uplink_backlog_ms` was below 30 in the stall lines that we read.

1. **The return fills the links.** Catch-up takes whatever the scheduler believes to be free. The returned validators also send their
   old batches, and admit clients again: 260 blocks behind, they reported `ready` within 2 s (K460). With 31 validators, a survivor's
   control traffic rose from 8 to 35 Mbit/s, at full link speed too. Announcements were its largest kind of message.
2. **The links lose 4 to 20% of the datagrams.** Batches come late, and voters fetch them, which sends them again. Up to 40% of the links fall back to TCP.
3. **With exactly q voters, each late batch delays the quorum.** Views miss their deadline: about 12 are nullified in 30 s, against 2.
   The lane backlog lowers the estimated capacity from 7 MB/s to about 2, for a demand of 4.6. The freed bandwidth goes to catch-up and answers.
4. **The returned validators then fetch live batches too.** They resubscribe within 128 blocks of the head, which is soon
   true when blocks are rare, and an open view ends the pause of their fetches (`Fetcher::set_downloading`). Answers rank above live batches.
   In the worst runs, those to validators over 2 s behind took the whole budget: 35 of 35 Mbit/s with ten validators, and 61 of 63 with 31.
5. **A pause is one voter that lacks data.** In the stall of 24 s, six survivors logged `notarize votes of 1 of validators [0, 1, 2, 4]`,
   and validator 4 logged `proposed batches of validators [0, 1, 2, 5, 6, 7, 8]`. It ended seven open views with `nullify_no_candidate`, while each of the
   six queued 13 Mbit/s of answers to survivors, 78 in all for a link of 60. By reading, each open view proposes the backlog again, which has grown meanwhile.

## Experiments that remove a part

Ten validators at 65%, one figure per run. The changes were temporary switches, which [a patch](bug-k357-experiments.patch) for 5d15ba2 keeps.

| Change | Goodput | Stall, s |
|---|---|---|
| None | 0.60, 0.42, 0.50 | 2.4, 7.0, 8.3 |
| **The three do not return** | **0.99**, with 0.1% loss | 1 nullified view |
| **`uplink_mbit_s` is the real 65** | **0.91**, with 0.1% loss, but a p99 of 28 s | Gap 0.7 |
| Only the scheduler's pace is the real one | 0.42, 0.45 | 3.1, 3.3 |
| C: each server sends at most 6 Mbit/s of catch-up | 0.45, 0.54 | 5.1, 7.7 |
| A: a validator that is far behind admits no client | 0.51, 0.64 | 2.4, 3.3 |
| Q: no batch, answer or announcement to a peer over 2 s behind | 0.48, 0.43 | 3.6, 5.2 |
| F: batch fetches start 300 ms later | 0.68, 0.70 | 10.7, 7.9 |
| Q and C | 0.36, 0.49 | 3.2, 4.1 |
| **A and Q** | **0.79, 0.79** | 2.6, 2.9 |
| A, Q and C | 0.55, 0.80, 0.55 | 3.2, none, 2.6 |
| A, Q and F | 0.76 | 2.3 |
| Emulated TCP fills the queue to 20 ms; to 100 ms, and not 80 | 0.35; 0.37 | 8.5; 4.4 |

The collapse needs both the return and the wrong rate. With the true rate the grants stay just below the load, hence that p99.
**The guess that catch-up alone is the cause was wrong:** limiting it gains nothing, because fetches take its bandwidth.
A correct pace alone fails too, probably because downlinks still overflow. On the busy machine, four times the deadline gained nothing (0.10).
With 31 validators, withholding batches and answers gave 0.70 and a gap of 5.0 s *, and A, Q and a limit of 15 Mbit/s gave 0.86.

The emulated TCP has no congestion window, and stops while datagrams keep the queue above its threshold. Confirm a fix on real links.

## Where the seconds go

31 validators, 10,000 tx/s, true links of 300 Mbit/s, ten cut off for 35 s. One valid run, with its history checked. The client traced every
fourth request. Cells are means, in ms, over the slowest 2% of a phase, without the 1 to 7% that a hedge completed.

| Phase | p99 | Until the probe starts | Until it turns to the validator that answers | Connection | Credit | At that validator |
|---|---|---|---|---|---|---|
| Before | | 0 | 0 | 0 | 0 | 619 |
| The outage begins | 3,080 | 195 | **1,933** | 368 | 22 | 883 |
| It lasts | 1,143 | 2 | 1 | 1 | 0 | **1,169** |
| The ten catch up | 3,061 | 3 | **2,301** | 392 | 513 | 364 |

By reading, the first 1.9 s are probes of other failed validators: hints name the nearest peers, which fail together, and each further target waits 0.8 s or more.
After the return no probe runs, so the 2.3 s pass at a validator that answers pings and certifies nothing. That fits K460.

| Mean at a survivor, all requests | Admission queue (backlog) | Batching (grants) | Until proposed | Until committed |
|---|---|---|---|---|
| Before | 0 | 21 | 170 | 191 |
| The outage begins; lasts | 0; 0 | 8; 7 | 186; 181 | 362; 360 |
| The ten catch up, within 23 s | 0 | 17 | 234 | 261 |
| The return in the collapse at 70% of 180 Mbit/s | 297 | 366 | 1,464 | 1,690 |

Grants and backlogs cost nothing on true links at this load. We did not measure them at 40,000 tx/s.

## Fixes, by expected gain

1. **Measure the link, by delay and loss at both ends, and derive the pace, the grants, relaying and answers from that one estimate.**
   The true rate was the only change that ended both the loss and the failed views. Grants stop at 56% of it, which is too little for this load.
2. **A validator that is behind only downloads** (A and Q together), unless a quorum needs it. Judge that by time or bytes, not by 128 blocks,
   and let no open view end it. It should also remove the 2.3 s after the return.
3. **Keep a standby connection at another site,** and name distant alternatives: up to 2.3 of the first 3.4 s.
4. Bound the bytes of an open view's proposal after a failed view, and a validator's fetched bytes in flight over all lanes. Untested; it addresses the long pauses.
5. Let catch-up yield to live traffic, but only after 1 and 2. Downloaders could serve one another: f of them need f / q of the ledger's growth from each survivor only to keep their distance.
6. Announce one tip per lane, and not every batch.
