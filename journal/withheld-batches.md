# Withheld and multiplied batches

## Problem

Two strategies of [stall-search.md](stall-search.md) delayed honest requests for 9.4 and 7.3 s. All times here are simulated, and are
single runs unless a count is given. Runs are chaotic, so a difference of 30% between two of them shows little. "Peak bytes" is
`search/peak.toml` for 10 s with 1,000 tx/s of 27.8 KB.

## Withholding

The earlier reading was half right. With exactly q voters, every block did wait for a fetch. But the deadline was not too short: the
fetch was slow. A voter did not know the holders, because announcements went only to the leader, and it asked the same silent
neighbor every time.

| Change, cumulative, at peak bytes | p50, ms | Longest wait, s | Honest leaders that lost their term |
|---|---|---|---|
| None (18 s) | 2,435 | 6.7 | All |
| Holders announce to voters that fetch the lane, silent holders are passed over, answers postpone no fetch, and a peer may use the answer budget that others leave (18 s; not timed apart) | 1,456 | 3.0 | Nearly all |
| Late lanes come from those reports instead of a timer, and there is no omission check | 1,296 | 2.4 | All |
| The same with no late lanes at all | 1,488 | 4.4 | All |
| Further holders by distance and penalty, not at random | 1,031 | 2.4 | One |
| A background fetch times out like a needed one | 733 | 2.3 | One |

At 40,000 tx/s for 18 s, with everything below, the longest wait fell from 9.4 to 3.9 s, and the median from 2.8 to 1.3 s.
Honest leaders still lose a term every few seconds, because with exactly q voters one late voter ends it.

The late-lane penalty never helped here: its allowance of 512 KiB still ordered every available batch at once. The omission check
fired at about 0.75 s, where the deadline fires at 1 s, and could demand a batch that the leader had only just received. Both are deleted.

| Not built | Reason |
|---|---|
| Order only what a quorum of active voters holds | Colluders that vote and announce nothing would stop a lane while some honest voters lag. Half a deadline bounds the wait instead |
| A deadline from the round trips of active voters | It adds 60 to 300 ms on `world`, also to every lost draw |

## Batches for the leader alone

We wrote `leader_only.toml` to test the new rule. At peak bytes it waited 7.7 to 10 s.

| Cause | Change | Longest wait, s |
|---|---|---|
| The leader's answers lowered its uplink estimate, and with it its answer budget | The estimate is deleted ([send-windows.md](send-windows.md)) | 6.3; the commit gap fell from 5.4 to 1.4 |
| A paused lane's rate fell to its reservation, and its window of uncommitted bytes with it | The window is two quotas | 6.3; `withholding` 5.6 to 3.5 |
| An owner learned of one faulty relay and peer at a time | Each report counts 1/f for all peers | 5.5 and 7.0; p99 of one seed 4.1 to 2.2 |
| Voters asked ten colluders for an honest lane's dropped batch before its owner. Removing the random order had caused that | The owner is second or third | Four seeds: 5.3 to 9.2 before, 2.9 to 5.4 after |
| A client left its late home validator for a colluder, and avoided its home for 4 s | 1 s | Four seeds: 2.1 to 4.4 |

Tried with no measurable gain, and removed: reserving the answer budget for proposals, halving a holder's penalty when it answers, asking
for lanes in a rotated order, and owners that always answer. Asking even a penalized owner second doubled the failed terms on seven validators.

**Wrong guess: that peak bytes stand for peak load.** At 40,000 tx/s the same strategy still waits **10.9 s**, with a commit gap of 1.9 s
and a p99 of 6.6 s. 90% of the honest requests were certified within the 18 s. Only the busiest member's p99 is above 5 s: its
backlog from the switch does not drain. We did not trace why, and it is **not fixed**.

## Relays

| Option | Verdict |
|---|---|
| A recipient refuses a lane after any duplicate | Faulty relays could force the busiest honest owner to send 21 direct copies |
| After f + 2 copies | The owner uses 11 relays instead of 21 |
| The owner signs each assignment | Built. The recipient verifies it instead of the batch's signature, so it costs one signature and one verification per group |

Forks need no duplicate, so relayed copies also count against the lane's rate. The found strategy fell from 6.9 s to between 3.2 and 4.2 s, and its
file is now a reduced one. Aiming all copies at one recipient waits at most 2.8 s in three variants. Fault-free `machines_peak.toml`,
shortened, had a p50 / p99 of 308 / 425 ms before and 306 / 422 after, also with the rules for withholding.

## Starved voters

The search then found `starved_voters.toml`, which waited 6.7 s on seven validators although honest ones won three draws. The sequencer
commits without f honest voters, which the next quorum needs. They fetched one block's batches per round trip.

| Change, cumulative | Longest wait among about 50 such strategies, s |
|---|---|
| Prefetch for the highest certificate too, and ask a holder that has answered for the lane's later gaps | 6.8; most 4.7 |
| Prefetch during catch-up, whose source was a colluder; a lane's requests time out together; a late proposer does not vote for itself | 4.2 |
| A search from those, 2,500 runs | 5.1 with no lost draw |
| A late proposer stops collecting at f + 1 votes | 4.1 |

The first draw after the abort can still fail. One lost draw after that waits 5.3 s on seven validators with round trips of 200 ms.

## Relayed empty batches: not fixed

The searches ran about 5,500 strategies on seven validators, and fewer than 100 on `world`. None converged. The 28th on `world`,
`relayed_empty_batches.toml`, waits **6.9 s with no lost draw**. Its replay takes over 100 s, and we did not trace it.

Our unconfirmed reading: a relay's quota counts bytes, so 21 relays forward thousands of empty batches before a heartbeat refuses the
lane. The recipient verifies the assignment of each copy on its core thread, duplicates included, which cost no verification before
assignments. Two changes to try: drop a penalized owner's copies unverified, and charge each forwarded copy a minimum. The
simulator charges a verification for every copy, so the first needs a change there too.

## Lost draws

`lost_draws.toml` on `world`, 100 seeds:

| Lost draws during the longest wait | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Seeds | 75 | 18 | 6 | 1 |
| Longest wait, s | 2.2 | 3.6 | 5.4 | 5.7 |

Two exceed 5 s. A lost draw still costs about 1.7 s: the collection, and a deadline for its winner. Refusing a winner's block that omits
old batches would save about 0.5 s by our estimate, since colluders can split the vote instead. They also choose which voters see a
batch as old, so they could split an honest winner's votes. We did not build it.

We suspected the verification of each duplicate's assignment in `relayed_empty_batches.toml`. Skipping it for a penalized owner, and
for a batch that the relay refuses, left the longest wait at 6.9 s, and at 6.0 s on another seed. That change was dropped.
