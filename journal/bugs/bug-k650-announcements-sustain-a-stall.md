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

**What remains.** The case still fails on real processes, in 3 of 3 runs with 100 validators on 32 cores: gaps of 5.9, 12.1 and 13.5 s. A fourth run had not drained 75 s after the load, with repeated gaps of 2 to 9 s.
The processors were saturated and the uplinks had no backlog. Most of the stalls in one validator's log wait for the proposals of an open view, or for a build.

The simulator, with four cores per validator, carries 872 of 883 tx/s during the outage, with a longest gap of 1.95 s. When the 33 return it carries only 248 tx/s: requests wait up to 11.7 s, the longest gap is 3.7 s,
and a downlink has a backlog of 4.8 s. Certificates then take 1,126 Mbit/s in all, announcements up to 1,204 and proposals up to 700. That run takes over ten minutes, so CI has no expected failure for it.

| Untried | Why |
|---|---|
| A budget for the certificates that a peer gets because it is behind, and for those that begin or end a term | Every validator sends the same 4 KB to each such peer |
| Relay the lowest proposal of an open view to fewer peers | Every validator sends each new lowest one to all |
| Longer timeouts while the processors of a quorum are saturated | Terms fail one after another, and each draw costs n² messages |

**Cost.** Beyond the budget, a voter that does not lead learns up to a few seconds later that a batch is available. Statements (L4) and fetch requests have no such budget: each statement is sent once, and the
fetch window limits requests.
