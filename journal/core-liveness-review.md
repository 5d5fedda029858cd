# Five liveness gaps that a review of the first core found

A model-made review of the core, by reading, found no safety bug and these executions. Z is faulty.
The simulator's first 5,000 seeds had not reached any of them. Later seeds reached the first.

| Execution | Effect | Fix |
|---|---|---|
| Z sends its Match and puts its Rejoin in its lane at the same time. Every honest proposer adds the seal and the Rejoin's batch, and S3 makes that block invalid. | Permanent halt: the Rejoin never reaches a parent. | A seal is alone in its block. |
| Ten are down, and one of the other 21 needs 600 ms per fsync. The 20 time out and vote nullify, then the slow notarize vote arrives. | Permanent halt. Every view is notarized, nobody may finalize, and B7 never grows because no view is nullified. | A view that is notarized after this validator gave it up doubles the timeouts for 20 s, if an earlier block was unfinalized too. The timer starts when the own vote is durable. |
| The same, for 512 views. | Blocks beyond the tree's depth limit are dropped, so no proposal is ever valid again. | Proposals are empty while 32 blocks are unfinalized. |
| Z's Match names an old head, which a restarted validator does not remember. Z's ten abstain. | Every seal proposal waits for ever at that validator. | Only a known mismatch invalidates a Match. |
| Z fills its lane's room at ten validators with junk, sends a batch to the other eleven, and has its ten announce it to one of them. | That one validator counts 21 holders and rejects every proposal as censoring. | B5 applies only to a batch that every healthy validator holds. |

For the last one we first tried to make the lanes keep the invariant ("if one honest validator counts
a quorum, all get the batch") by evicting junk. Each eviction rule had a refill attack. B5 is only an
optimization, with B6 behind it, so it can be lenient. For the same reason a validator that alone finds
work overdue now votes for the leader's proposal when fewer than q have proposed.

The review also led to a per-peer budget for answers to fetches.
