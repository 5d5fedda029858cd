# K650, K631: announcements sustained a stall (reduced, open)

**Found by.** A model-made load test: 33 of 100 validators crash at 900 tx/s on links of 80 Mbit/s. Gaps of up to 72 s outlasted their restart.

**Cause.** Control traffic had no budget, and votes and heartbeats wait behind it. Three kinds filled the links:

- Every uncommitted batch was repeated to everyone each second, at each open view and at each reconnection. That grows with the stall.
- In BFT mode below 1 MB/s, and in every failing term, each new batch is announced to everyone. That condition counts bytes, but the cost follows the number of batches: 900 per second are 37 Mbit/s for each of 100 validators.
- Each timeout and each reconnection resent every certificate since the last finalization. A full send queue is reported as a reconnection.

**Fix.** Each peer has token buckets, and all together get a part of the uplink's rate. While the tokens suffice, the messages are the same as before. Otherwise new batches go only to the leaders and to peers
that fetch their lane. Once per second a peer then gets the batches that it has not been told of, and with what is left, repetitions. Each lane's first batches have priority. The last certificate of each
kind is always resent, and earlier ones within a third bucket. No format changes.

The load simulator, with that workload and an outage from 6 to 18 s. Each row is one run, without the budget of certificates:

| Version | Goodput in the outage, of 885 tx/s | Longest gap, s | Announcements of all, Mbit/s |
|---|---|---|---|
| No budget | 183 | 5.49 | 2,599 |
| A tenth of the uplink for repetitions, and no limit for new batches (run until 16 s) | 682 | 2.21 | 1,974 |
| A tenth for both, in one bucket | 869 | 1.91, at the switch | 461 |
| **A tenth for each** | 869 | 1.95, at the switch | 786 |

With one bucket, the repetitions of a colluder's thousands of batches displace the new batches of other lanes.

| Other option | Verdict |
|---|---|
| Fixed rates, and each announcement once per connection | Its rates ignored the link, and it left new batches unlimited |
| One tip per lane, which implies its ancestors | Not built. A lane has about one new batch per message, so only repetitions would shrink. A fetch also needs each missing id |

The budget alone moved seeds of `relayed_chains_with_full_pipeline` over 5 s. Those runs had no margin, which is [K720](bug-k720-live-leaders-lose-their-terms.md).

**Tests.** The four in `scripted/control_traffic.rs`.

## It was not only the machine

On separate machines, with the same emulated links, 31 validators on 24 Mbit/s had gaps of 7 s after ten crashed, with most processors idle. On 12 Mbit/s they aborted with no fault, and the load simulator showed that too.

| Cause | Fix |
|---|---|
| Blocks left every 20 ms whatever the link, and their proposals and certificates filled the leader's uplink. Pacing follows the median queue, which does not see one uplink | After a queue, the link's rate sets a minimum interval (F8) |
| Each timeout resent the last vote of every kind to everyone. That included the abort history, with two certificates, and an old proposal, for the whole epoch | Only current ones are resent, and on a timeout only within the budget (D1) |
| Fetches duplicated the copies that waited in uplinks, and repeated before their answers had passed the queues. One downlink's backlog then grew without a bound | On narrow links both waits grow by the lane backlog (L3) |
| The deadline ignored queues, so that no leader could meet it, and each failure added a draw | It is at least three current round trips (F5) |

| 31 validators, 900 tx/s, ten crash. Longest gap, s; one run each | Before | Link pacing alone, always on | All but the fetches | All |
|---|---|---|---|---|
| Simulator, 24 Mbit/s | 2.65 | 0.79 | 0.80 | |
| Simulator, 12 Mbit/s, which the load exceeds | 9.56 | 1.90 | 6.00 | 2.75 |
| Separate machines, 24 Mbit/s | 7.0 | | | 1.11 |
| Separate machines, 12 Mbit/s | 14.7 | | | About 20 |

Pacing that was always on failed two existing scripts, whose links are narrow only in their configuration.

**Tests.** `control_messages_leave_room_for_batches_on_narrow_links`, two more in `scripted/control_traffic.rs`, and the [search](../../docs/load-simulator.md#searching-for-stalls-after-benign-faults).

## What remains

With 100 validators on 50 machines of four cores, the case still fails, before and after these fixes: terms fail every 2 s during the outage, and gaps exceed 5 s after the return. That run is no
clean test. The hosts took 30 to 68% of the processors of a quarter of the machines, and with exactly q running, each of them is in every quorum. Control messages took a third of each uplink during the outage, and 60% after it.
The simulator, with no such jitter, has a longest gap of 2 s.

At 12 Mbit/s a live validator looked silent for seconds, so that no quorum was left. We assume that its downlink was full, and did not trace it.

| Attempt | Result |
|---|---|
| After three draws in a row, each further one adds 0.5 s to the deadline and the step timeouts, up to 1.5 s | Terms stop failing if a needed validator's votes are 1.1 s late, and not at 1.4 s. It preempts the backoff of premature timeouts, so `quorum_that_needs_late_votes_keeps_committing` failed. Reverted, and never run on real processes |
| The same for the deadline and the wait for a proposal only | Terms keep failing at 1.1 s |

Pauses alone do not explain those gaps. With f of 16 or 31 simulated validators crashed, and 2 to 12 pauses of the others per second, of up to 0.4 to 1.2 s each, the longest gap of six runs was 3.4 s.
Both real runs had [K1038](bug-k1038-overload-keeps-the-capacity-estimate.md), which lengthens the gaps of an overload, and were not repeated after its fix.

`terms_stop_failing_while_the_votes_of_a_quorum_miss_the_deadline` is the expected failure. Untried: a budget for the proposals that a draw relays, and for the certificates that begin or end a term.

**Cost.** Beyond the budget, a voter that does not lead learns up to a few seconds later that a batch is available. Statements (L4) and fetch requests have no such budget: each statement is sent once, and the
fetch window limits requests. On narrow links, pacing adds up to 200 ms to each of a batch and its block, and a withheld batch is fetched up to 1 s later.
