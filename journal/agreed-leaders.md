# Agreed leaders and their timeouts

Design, code and figures are model-made. The figures are from the load simulator, on `workloads/search/world.toml` unless stated.

## Problem

After a failed term, protocol 5 had an open view: every validator proposed, and a draw chose. That cost n proposals and n builds when the cluster
could least afford them. One agreed leader per term is cheap, but colluders know the schedule.

## The schedule

| Option | Result |
|---|---|
| Block inputs list the ineligible leaders, and validators exchange the lists after a nullification | Not built. It changes the format of a block's inputs and needs another message. The ledger already marks a failed leader, and the f + 1 votes for a proposal settle a disagreement |
| Near leaders, and a full rotation after several terms without a notarized block | Colluders notarized a block in each of their terms, which reset the count. 7 of 16 seeds stalled for over 5 s, and the worst for 11 s |
| **Three near slots, then three recovery leaders that are fixed for the epoch, then a full rotation** | Every failure is followed by the same three, so colluders cannot wait for a position at which they lead in a row. All three are faulty in 2.7% of the epochs with 10 of 31 |

## What it costs

With ten static colluders in London and Frankfurt, the sequencer among them, and the strategy `starved_voters`, over 100 seeds:

| Leader of the first term after an abort | Waits over 5 s | Commit gaps over 5 s | Longest wait |
|---|---|---|---|
| Protocol 5: a draw | 0 | 0 | 3.3 s |
| A slot leader, which is near the sequencer and was a colluder in 80 seeds | 9 | 4 | 7.6 s |
| **A recovery leader** | 6 | 0 | 5.8 s |

The abort takes 2.3 s, and a colluder's term 1.1 s, so three in a row exceed 5 s. That is a regression against the draw. A recovery leader is also further from a
quorum, for one term after every abort. Colluders that are chosen
after the schedule is known can always exceed it (K5). `predict_leaders` lists one recovery leader, so the workloads' `next_leaders` are two in a row for certain,
and more by chance.

Every abort draws new recovery leaders, so colluders can try again at the pace of S4.

## The timeouts

| Finding | Change |
|---|---|
| Colluders notarize a block that only m - f honest validators hold. The next, honest leader had to fetch it within the half deadline for its first proposal | It asks several holders at once, and proposes an empty view meanwhile. A longer deadline instead let four colluders in a row exceed 5 s |
| The voters needed 0.7 s for the same parent, and the honest term failed | A voter's deadlines wait for that build, by at most half a deadline |
| A voter whose builds trailed ran no timer for omitted batches. A colluder that flooded the links kept its term for 8 s | The age of a batch follows the inputs of the notarized blocks, built or not |
| The proposer after a failure could mark any slot leader | Only the leader of the failed term's slot. A colluding recovery leader can still omit the mark |
| Faulty leaders can provoke a premature timeout, which doubles later deadlines | It counts only after more than three terms without a finalization |
| After a restart within a term, a validator waited a whole deadline for a leader that was down, because it might have computed the wrong one. At a round trip of 450 ms, 11 of 22 real starts took over 5 s | It waits only if it has seen another validator's proposal. 6 of 48 then took over 5 s on a busy machine, and 1 of 24 with release 0.5.0. In the three that were traced, the leader was up and the request arrived late |
| With f down, the nullify vote of one slow validator ends the term | A validator that only votes for headers only joins the others |

## Open

The count of failed terms is local history. A validator that restarts, or that sees a late notarization, can name another leader for several terms. A count that
depends on the term's number alone would let colluders choose their position, and one from the last finalization would let them reset it. The remaining
option is to report the count to the peers, and to adopt one that f + 1 report.
