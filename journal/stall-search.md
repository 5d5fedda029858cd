# Searching for stalls

The two stalls that remain open below are continued in [withheld-batches.md](withheld-batches.md).

## Problem

100,000 random seeds missed four executions in which faulty validators stopped commits (`tests/scripted/withholding.rs`). Each needs
three or four deviations at once, with a value just inside a limit.

## Design

| Choice | Reason |
|---|---|
| A colluder runs the real core between two filters | It stays valid as the protocol changes. Empty blocks need no code: a leader whose input is hidden proposes them |
| Targets are ranges, sized in terms of f | Seven validators run 20 times faster than 31, and a strategy carries over |
| The archive keeps the best strategy per set of core branches | Any abort scores 2 to 3 s, which would end a hill climb. We did not compare the two |
| It runs on finite links, with the real SDK | Several of the new stalls below need one or the other |

## Rediscovery

Each search ran on the core before flow control (`71342ad`), with one hunk of `fb9a5cb` reverted, and started from random strategies.
A finding counts only if the hunk removes it. **The goal was three of four; two were found, and a weaker relative of a third.**

| Stall | Validators | Runs | Without the fix | With it | Found |
|---|---|---|---|---|---|
| Different chains at groups of voters | 4 | 1,212 | 11 s | 1.9 s | Yes: forks of 512 empty batches, each to another group |
| Near holders answer no fetch | 16 | 1,067 | 6.2 s | 1.5 s | Yes, with one lost draw |
| A leader fills the pipeline | 4 | 7,500 | 5.6 s | 3.2 s | In part: a leader starves one voter and paces its own votes, but exceeds 5 s only when the load ends |
| A sequencer fills the accept window | 7 | About 20,000 | | | No |

Written strategies show that the moves can express the last two: over 8 s against 3.2, and 6.6 s against 3.0. Both need timestamps
that are 9.7 to 9.9 s old, late proposals for exactly f voters, and paced votes. No two of those do much harm, so there is no gradient.

**Wrong guess:** that the reverted fix would be the easiest stall to find. The search kept finding others that the fixes did not cover.
`--without`, the `undetected` objective and a class for runs with abstaining voters were added to get past them, and were not enough.

## New stalls

| Core | Strategy | Wait | Cause and fix |
|---|---|---|---|
| Before flow control | Announce 40 MB, and serve one validator | 21 s | Gone with the fetches by chain |
| Before | Claim not to vote, then pace finalize votes | 7.4 s | A notarized batch had no deadline. Gone with F5 |
| After | `announced_chains` | Over 18 s | Fetches had no limit in bytes, and timeouts multiplied them. Then 6 s, because answers overdrew the budget that the own lane waits for |
| After | `false_overload` | 44 s | One declared demand made every validator report overload, so a client never left a colluder |
| After | `full_lane_at_one_voter` | 10.3 s, now 3.4 | A full lane prefetched nothing, so the init history arrived one block per round trip. Larger answers alone changed nothing |
| After | `stalling_leaders`, written | Over 9 s at peak, now 2.3 | The scheduled leader took over after each open view. Now its winner leads |
| After | `false_demand`, written | 83% of goodput | Demand counted although nothing was sent |
| After | `withholding`, written | **9.4 s at peak; not fixed** | See below |

### Withholding at peak load

Ten central colluders hide their batches from ten honest validators, answer no fetch and never vote. Honest leaders then lose their term
after about 1.9 s. In 18 s at 40,000 tx/s, 92% of the honest requests were certified, with a p50 of 2.8 s. That is the lowest lasting
goodput that we saw; the search for a lower one finished only 48 runs. Tried, with the bytes of the peak load in 1,000 tx/s, one run each:

| Change | Result |
|---|---|
| Prefetch answers of 2 MiB, and the next request at once | None |
| Leaders order four times as much of what active voters lack | None |
| Prefetch answers regardless of the uplink's budget | Worse |
| The first, and fetches only from active voters | A p50 of 2.0 s instead of 2.4; as many failed terms |
| Twice the deadline of a batch | Terms end by the omission check (B5) and by split votes instead |

Our unconfirmed reading: with exactly q voters every block needs a fetch, and that takes longer than four round trips of a quorum that includes the colluders.

## Ten colluders on `world`

At 15 tx/s, without chains, the search's best strategy waits 4.3 s, with two lost draws: the sequencer and nine others vote for
nothing, and show their proposals to one honest validator each. Replayed with 100 seeds at `6888209`:

| Lost draws during the longest wait | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Seeds | 72 | 18 | 8 | 1 | 1 |
| Longest wait, s | 2.2 | 3.2 | 5.6 | 5.7 | 7.5 |

Three seeds of 100 exceed 5 s. Fewer than a thousand strategies ran on 31 validators. Those with chains take up to 50 s each, so they
were searched on seven and only replayed on 31, where two of them wait 1.2 and 2.6 s. The search with chains has not converged. The last
one, about 1,800 runs on seven validators at `9d7a038`, reached 5.2 s under a colluder that had just won a draw. **On `world`
that strategy, `relayed_chains`, waits 5.7 s with no lost draw, and is not fixed.** Without its relay requests it waits 2.1 s.
The first guess was that relays forwarded replays. After `cf04b70` stopped that, it waited 7.3 s. The traffic table shows the cause:
each of 21 honest relays forwards the same new batch to all others, within its quota, so every honest downlink is full. A recipient
cannot blame the owner for a duplicate, because a faulty relay can send one unasked. A recipient list that the owner signs would
make two overlapping lists proof of its fault. That is not built.
