# K5: failed leader draws exceed 5 s (reduced, open)

**Found by** the simulator's [search for stalls](../stall-search.md). All times are simulated.

**Causes,** from traces of `starved_voters`:

1. A starved voter started catch-up, which paused its batch fetches (K146), and its first source was a colluder. That lost two draws.
2. It asked for blocks and abort histories one holder at a time, colluders included.
3. It kept fetching the proposals of committed blocks, which honest holders drop, and penalized those holders.
4. It proposed too late to take part, so colluders won more draws, with blocks that held no honest batch.

| Change, cumulative; seven validators, 100 seeds | Seeds over 5 s | Longest wait, s | Seeds in which a draw follows an honest lowest output |
|---|---|---|---|
| None | 19 | 10.0 | 23 |
| In an open view fetches do not pause, and small items are asked of f + 1 | 4 | 6.1 | 12 |
| A commit certificate ends the fetches of its proposals | 4 | 6.1 | 9 |
| Voters pass over a proposal that omits most pending lanes | 0 | 3.9 | 1 |

| Not kept | Reason |
|---|---|
| An open view waits up to 2 s for voters that lack the parent | Built. No gain with 7 or 16 validators |
| Half a deadline for a winner that omits one lane | Built. Instead of the last rule it left 3 seeds over 5 s, and beside it the mean fell by 0.02 s. By reading, colluders could use it to end honest winners' terms |
| Signed reports of tips in each proposal, or a draw after acknowledgements | Not built. Each adds a message delay to every draw, and the winner can still split the vote |
| A draw without replacement | Not built. Two lost draws would have 9.7% instead of 10.4% |

With 16 validators an honest winner still lost draws. Starved voters proposed 0.4 to 1.1 s late, after fewer than f + 1 honest
ones had voted, and a lower output then split the vote. The first collection after an abort now waits for every healthy validator,
until three collection times after the abort.

| Rule; 16 validators, 60 seeds | Seeds in which an honest winner fails | Lost draws | Seeds over 5 s | Mean of the longest waits, s |
|---|---|---|---|---|
| None | 15 | 31 | 4 | 3.53 |
| A late proposer leaves the draw if it has seen q proposals | 14 | 32 | 4 | 3.54 |
| The same for f + 1, which favors colluders | 4 | 36 | 4 | 3.45 |
| The longer collection, counted from the own proposal | 5 | 20 | 1 | 3.61 |
| **Kept:** counted from the abort | 0 | 22 | 2 | 3.40 |

**After those rules.** Those two seeds have two and three lost draws. With `relayed_chains_with_full_pipeline`, another draw followed an honest lowest output
during the longest wait in 1 of 16 seeds, which we did not trace. Colluders that order one batch of most lanes, or split the vote, avoid the rule on omitted lanes. Two lost draws then still exceed 5 s, with probability
(f / n)² = 10% per attempt, or (f / q)² = 23% with starved voters. No rule makes 5 s certain: a deterministic protocol needs f + 1 rounds in the
worst case, and a randomized one has a geometric tail.

The fixes of [K720](bug-k720-live-leaders-lose-their-terms.md) give colluders fewer draws, but do not shorten a lost one. With and without them, `lost_draws` exceeds 5 s in 2 of 48 seeds, by up to 1.1 s,
and `starved_voters` with 16 validators in 1 of 60.

**Cost.** During an open view a block or history arrives up to f + 1 times, and fetches can duplicate a download. A validator that
sends heartbeats and no proposal delays the first draw after an abort. With `lost_draws`, 31 validators and 80 seeds, the mean of the longest
waits rose from 2.4 to 3.0 s and their maximum from 5.7 to 6.3 s. The same two seeds exceed 5 s. With seven validators and `starved_voters`
the maximum rose from 4.4 to 4.7 s.

## Winners that omit batches (fixed)

Traces of `lost_draws` showed no pause of commits above 1.9 s after a lost draw. Each colluding winner committed blocks, omitted up to f lanes for a deadline, and the next one omitted
the same lanes. Voters now also pass over a proposal that omits any batch that was pending for a whole deadline (B6).

| Age from which a batch is required | `lost_draws`, 31 validators, 48 seeds: over 5 s, longest wait | `starved_voters`, 16 validators, 60 seeds: over 4.5 s, mean |
|---|---|---|
| No rule | 2, 6.1 s | 8, 3.44 s |
| 1.5 deadlines | Not run | 8, 3.44 s |
| **One deadline** | 0, 3.9 s | 1, 3.23 s |
| Half a deadline | Not run | 1, 3.23 s |

With the kept rule, 100 seeds of `lost_draws` wait at most 4.0 s.

F5 already assumes that an honest leader gets a pending batch within one deadline. The rule does not apply after a failed open view, so that voters
who disagree on what is pending still converge. It requires only 512 KiB / f of a lane: colluders could lower an honest proposer's own limit with a new incarnation.

**Cost.** By reading, colluders that keep a batch from f honest validators for a whole deadline can make the draw of such a validator fail, once. No strategy in CI does.

## Winners that split the vote (open)

`late_proposals` sends the colluders' proposals to f voters just before the collection ends. Commits then pause for 2.9 s, and 1.0 s more for each lost draw:
0.39 s of collection, 0.39 s of waiting for the remaining votes, and two message delays. We built shorter waits for those votes, and ran 100 seeds with 16 validators.

| Wait for the remaining votes | `late_proposals`: seeds over 5 s, longest | `starved_voters`: seeds over 5 s, longest | Its seeds in which an honest winner fails |
|---|---|---|---|
| **Unchanged** | 2, 6.0 s | 1, 5.4 s | 1 |
| Half | 2, 5.4 s | 5, 5.7 s | 8 |
| None | 0, 4.8 s | 7, 6.1 s | 15 |

The colluders' votes complete a quorum before the slower honest ones arrive, so a shorter wait ends the draws of honest winners. In 13 more seeds the unchanged rule has two lost
draws and 4.95 s, so a longer round trip would put those over the limit too.

| Not built | Reason |
|---|---|
| Signed tips in proposals | They address omissions, which the rule above removes without a message |
| Relays or acknowledgements before the vote | Any threshold has a boundary, on which one honest and f faulty reports split the voters again |
| No wait for the remaining votes if a lower output than the leading one has a vote | It would shorten `late_proposals`. But colluders can instead give their proposal to all voters but one, which looks like an honest winner's draw with slow voters |
| The next draw passes over those that did not vote | One colluder abstains, and the next winner votes |
| After a split, all propose the lowest head of that draw again | A handover is signed by its proposer, and B1 lets no other propose it. So after an abort this needs a new block rule |
| Signature chains, as in Dolev and Strong | Certain, but f + 1 rounds of 0.39 s are 4.3 s for 31 validators, after the 1.6 s until the abort |
| A threshold coin that is revealed after the proposals | The best candidate. Colluders would no longer know their winner, so each attempt would expose several of them: with f spread over r draws, all are lost with a probability near (f / rn)^r. That needs a key generation for every validator set, and a rule that excludes late proposers on which voters agree |

So only the absence of a certain bound for large f is shown, and the bug stays open.

**Tests.** `consecutive_lost_draws_cause_no_stall` was the expected failure, and passes. So do `starved_voters_cause_no_stall_with_fewer_than_three_lost_draws`,
`starved_voters_commit_the_block_of_an_honest_winner` and `late_proposal_of_a_starved_voter_does_not_split_the_vote`. `consecutive_split_draws_cause_no_stall` is expected to fail.
