# Receivers grant rates, and one deadline remains

## Problem

Nothing bounded the work in flight. Timeouts had been stretched to survive overload, and faulty validators lived inside
the exemptions. A burst of documents stopped commits for 110 s with no fault. The simulator with finite links reproduced
the collapses at commit bb0390c, before any rule changed.

Latency is p50 / p99 in ms. "Machines" are 31 virtual machines of 4 cores, on which a tunnel took about 1.5 cores and
the host up to half of a machine's time. Figures are single runs, and the changes were not timed apart unless stated.

## The design, and where it left the first draft

| Draft | Built | Why |
|---|---|---|
| A grant per lane | One number per validator, the max-min limit of a lane | With equal reservations they are the same. Every validator can then compute what any owner may send |
| Spare capacity by declared demand | The highest demand plus a third of the spare, to every lane | A grant takes 300 ms to return, in which the busiest member queues 3,000 requests |
| One backlog scales all grants | Two estimates, processor and uplink | See the first failure below |
| Above its reservation an owner obeys the lowest grant | The lowest grant binds only above half of the quorum's, and above the fair part of all reservations | By calculation one validator could cap the busiest member at 1,600 tx/s. The variant without the clause was not built: it lets ten slow validators, and their clients, fall behind without limit |
| 4 MB of ordered, unavailable data | 4 MiB or one round trip of traffic | Peak load alone has 5 to 7 MB in that state |
| f + 1 holders at the first timeout | A neighbor, the leader, then three at random | `fetch-storms.md` |

## What failed on the way

| Guess | Result | Change |
|---|---|---|
| The own uplink's backlog may scale the total capacity | Max-min takes the whole cut from the largest lane. A cut of 40% took the busiest member from 6.7 to 0.5 MB/s: 394 / 8,161 in simulation | A separate estimate limits only the own copies |
| Any backlog is a standing queue | On machines one stall of about 0.4 s took the uplink estimate from 44 to 3 MB/s, because the reduction lowered the used rate that the estimate followed: 433 / 1,689 | The lower of two samples counts, and the estimate is compared with the rate that was applied. With the next row: 397 / 603 |
| One late batch means a bad lane for 5 s | Each stall cost the busiest lane a round trip for 5 s | 0.5 s, doubled with each repetition |
| Declared demand can be trusted, since a flood costs the same | Ten colluders that declared 4 GB/s and sent nothing left 83% of the goodput | Demand counts as one to two times what arrives: full goodput, 286 / 370 |
| A downlink has the slack of an uplink | No scheduler gives votes priority there. `machines_overload.toml` switched 1.7 s into the overload, and five more times | 80% of the batches' uplink, and lanes grow together only into the spare: no switch in a shortened run. At 65% goodput fell from 45,500 to 43,100 tx/s |
| Growth may be fast below the rate at which congestion began | That rate is the overshoot. A model with 300 ms of feedback delay oscillated at 92% use with backlogs of 680 ms | The mean rate of a congestion is the capacity: 100% use, 57 ms |
| One pending tip per lane bounds a batch's age | Its clock restarted at each commit, so a sequencer could take twice the deadline | A queue of tips |
| After an open view the scheduled leader continues | Ten stalling leaders in a row each got a deadline: 3,000 to 5,000 tx/s for over 9 s | The winner leads its term: worst request 2.3 s |

The last change exposed an older halt. A validator with no pending work did not propose in an open view, so a collection
that needed it never started. f + 1 proposals now count as work.

## Deleted

The busy-time accounting, the overload and queueing margins, statement lateness, the refusal on slow links, vote deferral,
early refusals, the commit-delay window, the fetch backoff and the early batch. They were removed together, so no deletion has a figure of its own.

The pacing interval still follows the queueing delay, against the draft. Fixed intervals cost 21 cores at 300 tx/s on one machine.
The doubling after premature timeouts also stays, because a quorum that needs a slow validator must still finalize.

Three scripts tested deleted exemptions, and now test the opposite: a build of 700 ms per block, whatever the load, causes a
switch, and requests still commit.

## Who verifies

Shortened `machines_peak.toml` on one cluster, where commit 9913da4 gave 384 / 722:

| Statements from a backlog of | Batch interval | Latency | Validators, cores |
|---|---|---|---|
| 10 ms | 10 ms | 397 / 603 | 36.9 |
| 100 ms | 10 ms | 377 / 694 | 39.4 |
| 100 ms | 20 ms | 356 / 541 | 37.7 |
| 10 ms, and never awaited | 20 ms | 470 / 982 | 38.1 |

Statements cost each European validator 35 Mbit/s, and those are the busiest. A third arrived too late anyway. So they go
only to validators that ask, and a validator asks only when it is saturated. The batch interval starts at 10 ms and
grows twice as fast as that of blocks.
