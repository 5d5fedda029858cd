# K650: announcements sustain a stall (open)

**Found by.** A model-made load test: 33 of 100 validators crash at 900 tx/s on links of 80 Mbit/s. Gaps of up to 72 s outlasted their restart.

**Cause.** Announcements have no budget, and votes and heartbeats wait behind them. Two kinds fill the links:

- Every uncommitted batch is repeated to everyone each second, at each open view and at each reconnection. That grows with the stall.
- In BFT mode below 1 MB/s, and in every failing term, each new batch is announced to everyone. That condition counts bytes, but the cost follows the number of batches: 900 per second are 37 Mbit/s for each of 100 validators.

**Tests.** The three in `scripted/control_traffic.rs` are expected failures.

## A fix that is not merged

[The patch](bug-k650-announcement-budget.patch) changes no format, and makes those tests pass. Each peer has token buckets, and all together get a part of the uplink's rate. While the tokens suffice, the messages are
the same as before. Otherwise new batches go only to the leaders and to peers that fetch their lane. Once per second a peer then gets the batches that it has not been told of, and with what is left, repetitions.
Each lane's first batches have priority.

The load simulator, with that workload and an outage from 6 to 18 s. Each row is one run:

| Version | Goodput in the outage, of 885 tx/s | Longest gap, s | Announcements of all, Mbit/s | Load tests |
|---|---|---|---|---|
| No budget | 183 | 5.49 | 2,599 | |
| A tenth of the uplink for repetitions, and no limit for new batches (run until 16 s) | 682 | 2.21 | 1,974 | Not run |
| A tenth for both, in one bucket | 869 | 1.91, at the switch | 461 | 33 pass, 1 fails, 2 did not finish |
| A tenth for each, which is the patch | 869 | 1.95, at the switch | 786 | 26 pass, 1 fails, 9 did not finish, and one seed of those fails |

With either, every request was certified within 2 s of the load's end. With one bucket the 298 scripted tests passed. With 31 validators on 14 Mbit/s, where the calm load already causes a switch, it was worse than no budget: a gap of 4.1 s
instead of 2.7 s while ten validators caught up. No version has run on real processes.

**Why it is not merged.** Runs of the strategy `relayed_chains_with_full_pipeline` exceed 5 s. With one bucket, seed 4 takes 5.08 s, with two consecutive lost draws (K5); seeds 8 and 11 take 4.9 and 4.8 s.
With two, seed 4 takes 3.9 s, seed 8 takes 5.22 s, and seed 1 fails too.

By reading that strategy, one honest validator holds thousands of the colluders' batches, and exceeds its budget even at 1 Gbit/s. In one bucket their repetitions displace its new batches, which is why the patch has two.
Seed 4 then has about 200 throttled sends instead of 2,300, and most seeds' announcements take about 1% of the links. So the guess is that these runs have no margin, and that any change of timing moves some seed over 5 s. That was not traced.

| Next | Why |
|---|---|
| Run 100 seeds of that strategy with and without the patch | It shows whether the patch or the margin is at fault. If the margin is, the stall itself needs a fix first |
| Exempt the peers of a validator whose control traffic does not queue | Runs on fast links may then stay exactly as they are |
| A budget for the certificates that a timeout resends, and for statements | Certificates were 4 Mbit/s per validator in the stall, and 7 at the return |

| Other option | Verdict |
|---|---|
| Fixed rates, and each announcement once per connection | An earlier patch, which also failed that strategy. Its rates ignored the link, and it left new batches unlimited |
| One tip per lane, which implies its ancestors | Not built. A lane has about one new batch per message, so only repetitions would shrink. A fetch also needs each missing id |
