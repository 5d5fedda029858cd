# K43: validators answered before they had replayed their vote logs

**Found by** the model-made core test. After a power loss on all validators, `get` called a certified record absent for up to 3.3 s.

**Cause.** The start waited only for the peers' committed heads, which the power loss had set back too.

**Fix.** A validator votes only once it has committed the highest certified block of its own log, and it answers the peers'
start-up queries with that block. That was not enough: a commit certificate is logged without a sync, so the last block
can be missing from every log, and only the resent votes commit it again. The status therefore stays `starting` until the
head covers the last logged vote, and the stored ledger has that head. At most f validators did not vote for a block, so
f + 1 no longer agree on its absence.

**Test.** `start_waits_for_the_blocks_in_the_own_and_the_answering_vote_logs` fails without the fix.

**Cost.** Reads are refused for the length of the replay. If the last vote's block is undecided, they are refused until a quorum votes.
