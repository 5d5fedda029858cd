# The terms of stalled leaders

**Problem.** The ledger skips a failed leader for 30 s. In a longer outage each of its terms cost a nullification and an open view.

**Decision.** A voter passes over a scheduled leader that is stalled or far behind in its own observation. Safety does not depend on who proposes, and voters that
disagree lose one term, as a stalling leader could make them anyway. A longer skip in the ledger would have moved the limit, and kept a returned validator out.
`terms_of_a_stalled_validator_need_no_nullification` shows the effect. Its gain in p99 was not measured.

**Still open.**

- Nothing is pipelined across the end of a term, so proposals pause for about a quorum round trip every 2.6 s. B3 and D4 depend on that end.
- A silent sequencer at peak has a commit gap of 0.96 s in the load simulator, a p99 of 1,306 ms in the worst second, and at most 1,514 ms. Detection takes 0.54 s of that.
  A shorter timeout would cause false switches over TCP, and a fixed successor instead of the draw would weaken the bound for f faulty leaders.
