# K4: ten colluders delay honest requests for over 5 s

**Found by** the simulator's [search for stalls](../stall-search.md), and [by a written strategy](../withheld-batches.md). We traced each strategy
with a log of all votes, fetches, copies and grants. All times are simulated.

| Strategy | Cause | Fix | Longest wait before | After |
|---|---|---|---|---|
| `leader_only`, 40,000 tx/s | An unmet demand counted until it had left 0.5 s of the *current* grant unused. When it stopped counting, the grant rose fourfold, and it counted again. The busiest lane got 3 to 4 MB/s of 40 for 5 s | The allowance derives from the grant that all declarations would give | 7.2 s, seed 2 | 3.3 to 3.5 s, seeds 2 to 5 |
| `relayed_empty_batches` | A relay's quota counts bytes, and each copy costs its recipient a verification | At most 150 small batches per second and owner | 7.1 s, seed 1 | 3.1, 1.4 and 1.8 s |
| `relayed_chains_with_full_pipeline` | Forwarding may run 400 ms ahead, and overdrew the uplink budget of 30 ms that the relay's own lane waits for. One request stayed in its queue for over 3 s | Other lanes' copies do not deepen an overdraft | 3 of 6 seeds over 5 s | 1 of 12 |

The first row also includes the fix of K10; we did not measure them apart. A minimum charge per copy would not have helped on a fast
uplink, so we count batches. A refusal now also applies while its sender is silent or sees no healthy quorum. We expected that to fix the third
row, and it did not.

## The remainder of the third row

One seed still took 6.1 s, and 4.96 s after unrelated changes of timing. We blamed its validator's full downlink, without a trace. That was
wrong: the validator answered pings at once and followed the commits. Traces of seeds 4 and 5 show these causes:

| Cause | Fix |
|---|---|
| The request waited 2 s for its verification. In the simulator a small job waited until all workers were idle | The simulator waits only for the first worker, as a validator does |
| Batches had strict priority over admission, in validators too, and colluders can keep one queued. Validators verify up to 2 MB/s of small requests outside that queue | After 4,096 signatures have passed an admission job, a round starts with admission |
| The batch then waited 1 s for the uplink, behind forwarded copies and the answers to fetches | A relay forwards nothing while its uplink has a backlog of 150 ms. A recipient would fetch such a late copy in any case |

| Longest wait | Before | After |
|---|---|---|
| `signature_flood`, seven validators with slow processors, three seeds; only the second fix differs | 7.1, 3.9, 3.9 s | 1.2, 1.2, 1.2 s |
| `downlink_flood`: 1 Gbit/s into a validator that every quorum needs | Not run | 0.6 s |

A backlog limit of 400 ms left seed 5 at 6.1 s, and so did forwarding nothing for penalized owners beside it.

**What remains.** The fetches of large batches that reach few validators can still make an honest leader miss its deadline. Each such term gives
the colluders a draw (K5); the 6.1 s held two lost ones. The simulated downlink is shared equally among connections. A flood that ignores congestion
control needs a firewall, because no receiver can stop bytes that were sent.

**Cost.** A congested relay drops copies, which their recipients fetch. Admission can take a twelfth of the verification from waiting batches.

**Tests.** `batches_for_the_leader_alone_cause_no_stall_at_peak_load`, `relayed_empty_batches_cause_no_stall`,
`forwarded_copies_do_not_stop_the_lane_of_their_relay`, `relayed_chains_with_a_full_pipeline_cause_no_stall`, `signature_flood_does_not_starve_admission`,
`backlog_of_batches_does_not_starve_admission` and `colluders_that_fill_a_downlink_cause_no_stall`.
