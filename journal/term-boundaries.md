# Pauses between terms

## The end of a term

The next leader waited for the last view's notarization, so commits paused for a round trip every 128 views. Votes across the boundary would
need another kernel rule, and would let a faulty leader split the next open view. Only proposals now cross it. In the load simulator, with
31 validators at 4,000 tx/s in BFT mode and one run each, the longest commit gap fell from 180 to 100 ms, and the highest latency from 599 to 500 ms.

If a term fails in its last views, the next leader has used its proposal and misses that draw. A leader that equivocates in its last view can make the next term fail, and leaves evidence.

## Leaders that are down

On 31 machines, ten of the eleven central validators were cut off, and the last one then failed a term. The f skips covered it and nine
of the others, so each term began with a silent leader: seven times in 25 s. Validators that are down now take the skips first, but only if the
schedule has no live leader. Otherwise any disagreement about one of them would shift the whole rotation.

## K630: a late proposer splits an open view

Voters stop waiting for starved validators at a common time. Two starved ones had their q-th proposal just after it, with the lowest output, and voted
for that while the others' votes were in flight. A late proposer now waits one round trip longer, and so follows f + 1 votes.
Seed 9 of `late_proposal_of_a_starved_voter_does_not_split_the_vote` showed it once vote plans had changed the timing.

A draw can still fail if starved voters need longer for the parent than the others wait for their votes, as in seed 40 before this fix.

## Not built

A scheduled leader for the handover after a silent sequencer would save about 290 ms, by calculation. A faulty one would add a deadline to attacks that already come near 5 s.
