# K650: announcements sustained a stall

**Found by.** A model-made load test: 33 of 100 validators crash at 900 tx/s on links of 80 Mbit/s. Gaps of up to 72 s outlasted their restart.

**Cause.** Announcements had no budget, and votes and heartbeats wait behind them. Two kinds filled the links:

- Every uncommitted batch was repeated to everyone each second, at each open view and at each reconnection. That grows with the stall.
- In BFT mode below 1 MB/s, and in every failing term, each new batch is announced to everyone. That test counts bytes, but the cost follows the number of batches: 900 per second are 37 Mbit/s for each of 100 validators.

**Fix.** Each peer has one token bucket for new batches and one for earlier ones. Each kind gets a tenth of the uplink's rate for batches (`announcement_budget.rs`). While the tokens suffice, the messages are the same as before.
Otherwise new batches go only to the leaders and to peers that fetch their lane. Once per second a peer then gets the batches that it has not been told of, and with what is left, repetitions. Each lane's first batches have priority.

The load simulator, with that workload and the crash at 6 s. Each row is one run, from the crash to 16 s (18 s for the first):

| Version | Goodput, of 885 tx/s | Longest gap, s | Announcements of all, Mbit/s | Views nullified |
|---|---|---|---|---|
| Before | 183 | 5.49 | 2,599 | 341 |
| A budget for repetitions only | 682 | 2.21 | 1,974 | 268 |
| **Also for new batches** | 868 | 1.91, at the switch | 469 | 0 |

| Other option | Verdict |
|---|---|
| Fixed rates, and each announcement once per connection | An earlier patch. It changed the messages of every run, and failed two tests with colluders. Its rates ignored the link, and it left new batches unlimited |
| One tip per lane, which implies its ancestors | Not built. A lane has about one new batch per message, so only repetitions would shrink. A fetch also needs each missing id |

**Tests.** The three in `scripted/control_traffic.rs`.

**Cost.** Where the budget is exhausted, a validator that does not lead learns the holders of a batch 1 to 2 s later, so it notices an omitted batch later. Colluders can cause that on a narrow link.
With 31 validators on 14 Mbit/s, where the calm load already causes a switch, one run was worse: the longest gap was 4.1 s instead of 2.7 s, while ten validators caught up, and the backlog had not drained after 5 s.

**What remains.** The case has not run on real processes since the fix. Statements, and the certificates that a timeout resends, have no budget; the latter were 4 Mbit/s per validator in the stall above.
