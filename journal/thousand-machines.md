# Faults at peak load, 100 validators and 1,000 machines

The figures of record are in `figures-of-earlier-releases.md`. `real-machines.md` covers the first runs.

## Wrong guesses

- **A large MTU removes the tunnel's limit.** It does not: datagrams have 1,335 bytes at any MTU, and the tunnel's limit
  is about 44,000 packets/s. Only with UDP blocked did the load pass 60,000 tx/s. Larger datagrams were not built, because
  they would serve the test network alone.
- **Faults need headroom at 30,000 tx/s.** With pacing they ran at 40,000. Load machines of 4 to 6 cores kept the p99
  schedule lag under 3 ms, where smaller ones had made a run invalid.
- **The limit on 4 cores is the network.** Twice the cores raised it from 110,000 to 160,000 tx/s, although the smaller
  machines were only 69% busy and no thread was saturated. The build also differed, so the cause is not isolated.

## The checker at 1,000 shares

| Problem, found by reading | Options | Choice |
|---|---|---|
| The order check searched every share's history for each request: 5 billion searches | Sample the shares; merge their observations, each shifted by its clock error | Merge. The rule is the same, in two searches |
| Every share records nearly every head: 15 MB each, 14 GB in all | Verify and copy all; keep one copy | One copy. Heads are looked up across histories |

Neither change was timed alone. 65 shares with 5.2 million requests take 50 s on 8 cores. 221 shares take 75 s; 965 remain untried.

## What went wrong

| Observation | Cause | Change |
|---|---|---|
| On 100 machines at `d82adc0`, optimistic mode returned 71 s after the restart, once the load had ended | The paced ledger check: the slowest validator needed 34 s for 2.25 GB, and then had 1 GB more to read | A faster check (`check-pacing.md`). The same run then took 44 s. Without pacing, a like run took 20 s |
| On 1,000 machines, the first attempt sent no load | The start time passed before the command had reached the machines, probably behind changes of the network conditions | A second attempt, with a new start time |
| **The second attempt's client histories were lost** | We shortened the rehearsed sequence by joining two commands, and a settings file overwrote a shell variable that the second needed. The machines were released in the same batch, before anyone had read the output | None: there was no budget for another start. Run exactly what was rehearsed, and release machines only after the results have been read |
| In that run optimistic mode returned only after the load | One machine dropped 500 to 1,000 packets/s from the start. Its validator kept up until 90 s, then fell 1.2 GB behind, and imported at half the ledger's rate. Its fsyncs rose from 5 to 60 ms | None. BFT mode is the right mode with such a validator, but why its catch-up was slower than live traffic is not isolated |
| The same on 256 machines, from 20 s | One machine dropped 1,400 to 2,000 packets/s. Its validator caught up at 18 MB/s on average, against a growth of 28 | None. We assume that live batches, which it cannot use yet, take its link from the catch-up (see below) |

## Left alone

- After an outage of 6 s the median recovers in about 9 s, but the p99 reaches 15 s. We assume that refused requests
  wait behind new ones.
- For 3 s after a minority's partition heals, goodput falls to between 6,000 and 20,000 tx/s.
- The end of a partition without a quorum causes a switch.
- A validator that is gigabytes behind still receives every live batch, 295 Mbit/s, and later downloads the same
  records again. Without that, a gap of 50 GB would close at peak load in about 10 minutes, not 18.
- Overload on TCP links caused a switch in all three runs.
- With 100 validators, 2,000 tx/s costs each 22,000 packets/s and 141 Mbit/s, of which 11 are requests.
