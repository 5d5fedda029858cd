# A quorum orders, and a majority stores

Design, code and figures are model-made. The figures are from the load simulator. [limits-of-0.5.md](limits-of-0.5.md) has the baseline, and
[header-vote-model.md](header-vote-model.md) the model check.

## Problem

In protocol 5 each of q voters had to fetch, verify and build a block under the leader's timer. With f validators down, the slowest machine set the
pace, the leader was blamed for it, and the failed term created more work.

## Decisions

| Decision | Reason | Alternative |
|---|---|---|
| A header vote is a vote kind that shares the mark of `Notarize` | Every rule that reads the mark stays as it is, and so does the vote log's format | A second mark needs a rule for each pair of marks |
| A voter waits 20 ms for its build before it votes for the header | One signature and one sync replace two. A validator that only votes for headers does not wait | Always two messages |
| A validator attests only a view that has no notarization yet | One that stays slower than the majority sends none | |
| The leader's vote shares the sync of its proposal | With slow disks, a second sync per block failed the terms | |
| The block interval is at least a 24th of the round trip | A pipeline of 24 blocks otherwise sent bursts, and then waited | A deeper pipeline needs larger bounds on views and blocks |
| A lane stops when its oldest uncommitted batch is 1.5 deadlines old | It needs no estimate of a commit rate, which is zero in a stall | The design's limit of 1.5 s at the recent rate |
| No batch is copied to a peer that has stalled | With ten of 31 down at 20,000 tx/s, p50 / p99 fell from 642 / 836 to 439 / 741 ms for the whole change. This part was not measured alone | |
| The next leader no longer proposes early | A faulty leader could void the honest term after its own (K601) | It gained 39 ms of p99 with ten down. The code is in the parent of the commit "Delete the next leader's early proposals" |

Each change of term now drains the pipeline. With five of 16 down, commits pause for about 0.45 s every 128 views.

## A validator that stays slow

Header votes alone did not help a machine that runs for 50 of every 200 ms. Pushed batches filled its socket, and the proposals behind them were
seconds late. It now measures how late its own polls are, unsubscribes from all lanes, downloads committed blocks, and only votes for headers.

| Simulated scenario | Header votes alone | With shedding |
|---|---|---|
| 31 validators at 40,000 tx/s, ten down, one slow: goodput in the first 7 s | 9,232 tx/s | 38,276 tx/s |
| The same: longest commit gap | 3.55 s | 0.79 s |
| `hub_outage_with_slow`, p99 from 8 s after the outage | 5,932 ms | 1,790 ms for the first version |
| The same, shortened to 18 s: p99 from 5 s after the outage, two seeds | | 1,113 and 1,820 ms |

What failed on the way:

| Attempt | Result |
|---|---|
| Stop shedding when no peer has committed for a second, because faulty peers can pose as holders | Every handover ended the shedding, and the validator then fetched the whole backlog. A limit of q - m shedding validators leaves m honest holders whatever the others report, and needs no timer |
| Keep the fetches of a proposal's batches | They and the download brought the same bytes: 300 Mbit/s where 130 were needed, and 2 to 6 s of queue before each proposal |
| Measure lost time only at the polls that other work sets | Without batches there are few, so the estimate fell and the validator subscribed again every 2 s. It now sets a short timer while it sheds |
| Start at 45% of lost time | A leader on a machine with steal time shed and lost its term. The limit is 55% |

The design's C7 withholds header votes while over f validators trail. This version bounds the lead at 512 blocks instead, because T5 still answers from
the stored head (C5 is not built). A linearizable read can therefore wait for a slow validator.

It detects lost processor time only. A validator with a slow link or disk votes for headers up to that lead, and then stops a quorum that needs it.
