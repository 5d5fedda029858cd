# K5: failed leader draws exceed 5 s (open)

**Found by** the simulator's [search for stalls](stall-search.md).

**Lost draws.** A colluder that wins an open view costs about 1.7 s. With `lost_draws` on `world`, seeds 38 and 72 of 1 to 100 still wait 5.8 and 5.5 s,
after three and two lost draws. The seed of the draws is fixed for an epoch, so colluders can compute their outputs, and begin where
several in a row are low. No test does that; choosing the run's seed stands in for it.

**Starved voters.** With `starved_voters` on seven validators, a draw that an honest validator won was followed by another in 11 of seeds 1 to 60.
Five seeds waited over 5 s, and the worst 10.1 s, with four lost draws. **Seed 5 has a commit gap of 6.0 s with no lost draw,** which is worse than was
known: two terms of honest winners end by the deadline. We assume that the starved voters are still fetching, and did not trace it.

**What can be fixed.** No rule makes 5 s certain: a deterministic protocol needs f + 1 rounds in the worst case, and a randomized one has a
geometric tail. A lost draw could be cheaper if a proposal had to cover the tips that q validators report. The failure of an honest
winner is no such limit. We attempted neither fix this time; the earlier attempts are in [withheld-batches.md](withheld-batches.md).

**Tests,** expected to fail: `consecutive_lost_draws_cause_no_stall` and `starved_voters_commit_the_block_of_an_honest_winner`.
