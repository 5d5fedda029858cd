# Collectors per site, and commit votes where they gain time

## Problem

[Vote routing](vote-routing.md) raised p50 at 10 tx/s from 255 to 283 ms, and the p99 of 100 validators from 460 to 620 ms. Stage means and event counters, read
at each phase's start and end, showed four causes.

| Observation | Cause |
|---|---|
| 28 ms more at any light load | With a sequencer in New York, London has q commit votes after 239 ms and n accept votes after 271. From Dubai eastwards it is the reverse |
| 100 validators at 5 tx/s on too few processors: `voter_validity` of 44 ms | Queueing alone made validators wait for statements about a single signature |
| `unanimity_late`, then 810 control chunks a second instead of 105 idle | Its margin ignored the longer pacing of a large set. Every vote then went to all for 10 s, which added to the queues |
| 31 validators, p99 of 563 ms in one of three runs | One control chunk in 200,000 needed a retransmission. n accept votes have no redundancy |

Local stages add up to 6 ms at 10 tx/s, and `voter_data` is 0, so neither processing nor fetches matter there.

## Options

| Option | Votes per block of 31 validators, computed |
|---|---|
| All votes to all | 1,860 |
| Accept votes to all, and commit votes to the owners | About 1,000 |
| **One collector per site, for two hops within the site** | About 200 for an owner in London, and 60 for one in Singapore |

The sequencer sends the plan, because validators' delay tables differ slightly, and one disagreement would make a block late. A false plan delays one block, as a withheld
certificate does. Busy lanes keep all-to-all votes, which are a tenth of their packets. There only the voters that a quorum waits for cast commit votes at once.

## Results

One run each; p50 / p99 in ms, and the validators' cores. The load simulator, with a machine per validator:

| Validators, tx/s | Before | Collectors | Also: a validator relies on votes only within its slack (L4) |
|---|---|---|---|
| 31, 10 | 280 / 348, 0.7 | 253 / 348, 0.9 | The same |
| 31, 1,000 | 296 / 362, 5.3 | 271 / 362, 5.4 | The same |
| 31, 40,000 | 302 / 380, 24.7 | 290 / 379, 25.3 | 284 / 378, 28.7 |
| 100, 2,000 | 352 / 458, 15.2 | 345 / 460, 12.3 | Not run |
| 100, 40,000 | 387 / 518, 66.3 | 384 / 509, 68.0 | Not run |

The last column buys latency with idle processors, and ends when queues form. A tolerance of 3 ms instead of 1 lost that gain. The longer margin cut the announcements of
the last row from 511 to 132 Mbit/s in total, because batches had counted as overdue before their block could arrive. Its control messages are then 6 Mbit/s per
validator without headers, but 62 Mbit/s of proposals at the sequencer. Cumulative announcements were not built: a receiver that lacks the announced tip could not attribute its ancestors.

Processes, on a machine that a soak test and builds shared:

| Validators, tx/s | Before | Collectors, without the longer margin for votes |
|---|---|---|
| 31, 10 | 283 / 346, 2.2 | 260 / 351, 2.5 |
| 31, 1,000 | 311 / 380, 9.9 | 292 / 438, 9.2, with the step of the load |
| 100, 10 | 362 / 555, 10.3 | 316 / 418, 8.1 |
| 100, 2,000 | 591 / 831, 19.4 | 559 / 878, 18.8 |

In the last row all votes went to all again, which led to the longer margin. At 40,000 tx/s on the saturated machine no block was late, pacing reached 97 ms, and validators
verified 38% of the batches.

The core's profile is flat: vote signatures take a fifth, and no rule takes over 3%. We therefore did not make the rules incremental.

## Open

With the longer margin, the only run of 100 validators at 2,000 tx/s failed, with two switches and a commit gap of 7.1 s. The machine was so oversubscribed that the
generator ran 3.9 s late. The load simulator shows such a collapse on a shared machine before these changes too: with `--cores` 4, 6 and 9 before, and with 4 and 6 after.
Control traffic rose to 10 MB/s per validator. We assume that announcements of overdue batches sustain the overload.
