# Fewer messages and verifications in optimistic mode

## Problem

Optimistic mode sent BFT mode's 2n² votes per block, and every validator verified every signature. At 10 tx/s `transport` and `core` took 90% of
the processor time, with flat profiles, so the cost was the number of packets and wake-ups.

## Changes

31 validators on `world.toml`. Runs of processes shared their machine with builds, lasted 5 to 12 s per load, and were made once.

| Change | Gain | Cost |
|---|---|---|
| Accept votes go only to the collectors, with no commit votes (O4) | 10 tx/s: 5.0 to 2.5 cores, of which 1.9 are idle cost. BFT mode: 5.5 | p50 rose from 258 to 283 ms. p99 stayed at 350 |
| A commit vote or a heartbeat shares the next accept vote's packet | Computed: 53,000 of 185,000 packets a second at peak, and half of the syncs | Computed: 10 ms for a commit by q votes |
| Only validators near the sequencer verify (L4) | Load simulator at peak, with a margin of 8 ms: 26% fewer verifications | Not measured alone |
| Small batches are verified together | 1,000 tx/s: `verification` fell from 15 to 10% of the samples | A thread hop before some votes |
| Quiet links above 31 validators (F8) | 100 validators: 500 to about 105 heartbeats a second each, computed. `core` fell from 27 to 7% of the idle samples | A stall is detected up to 0.8 s later |
| The verifiers' margin is 3 ms instead of 8 | Load simulator, with 15 ms between batches: 24.6 to 23.1 cores | None seen: 305 / 384 and 304 / 385 ms (p50 / p99) |

At 1,000 tx/s optimistic mode then took 9.4 cores, and BFT mode 11.5.

The first version of quiet links raised the cost of 100 idle validators from 6.9 to 7.6 cores. A link turned quiet without a heartbeat that said so. Its peer
saw silence, dialed for a later set, and made its own links frequent and then quiet again, which spread the fault. The corrected version was not measured here.

"Exactly f + 1 verifiers" is not reached without latency. With a sequencer in New York, the votes from London reach Tokyo 65 ms after the proposal, so Tokyo verifies
until its processors are short.

## Pacing

The first table is the load simulator with a machine per validator. The second is 10 s at 40,000 tx/s on one idle machine with 32 hardware threads, at ffad48a
with other constants. The variants always ran in this order, so a cold start may explain the first row.

| Between blocks, batches | p50 / p99 | Cores |
|---|---|---|
| **20, 10 ms** | 302 / 381 | 25.9 |
| 20, 15 ms | 305 / 384 | 24.6 |
| 20, 20 ms | 309 / 390 | 23.9 |
| 30, 25 ms | 325 / 400 | 22.2 |

| Between blocks, batches, rounds of the core | p50 / p99 | Cores |
|---|---|---|
| 20, 10, 2 ms | 5,588 / 14,786, 831 / 4,941, 658 / 1,066 | 25 to 26 |
| 20, 20, 2 ms | 619 / 919, 682 / 1,095, 611 / 803 | 26 |
| 20, 20, 4 ms | 726 / 1,358, 694 / 1,134, 671 / 1,107 | 26 |
| 30, 25, 4 ms, and a third of the gain under saturation | 777 / 2,121, 559 / 734, 541 / 709 | 25 to 26 |

In the last three rows the batch interval grew half as fast with congestion, and dependents tolerated 16 ms. Every variant saturates that machine, and F8 then sets the
intervals. We had expected the constants to decide it.

We tried to keep 15 ms between batches above 4.25 MB/s (`min_pacing_interval / 4` in `get_batch_time`), and dropped it. A request then took over 5 s in
`forwarded_copies_do_not_stop_the_lane_of_their_relay`, and on an earlier commit `links_with_half_the_configured_speed_keep_their_goodput` failed. Neither was traced.

## Not built

| Idea | Why not |
|---|---|
| Cumulative announcements | At peak they are 1.6% of the messages and 0.7% of the bytes between validators. They would help at an abort, where each validator sends 9 MB of them, and the sequencer of 100 |
| A statement of one hash over all verified tips | It would let every distant validator skip most verifications, but one batch that has not arrived makes it unreadable |
| Batches timed to the sequencer's interval | The interval drifts, and changes with congestion within one round trip |
| Proposals without the tips' digests | The sequencer of 100 validators sends about 70 Mbit/s of proposals, computed. A voter that lacks a batch would need a round trip more |
