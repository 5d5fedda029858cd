# K601: a leader's equivocation in its last view ends the next term (open)

**Found by.** A model-made review of [early proposals](../term-boundaries.md).

**Symptom.** The next leader proposes on the head that it voted for, and another head is notarized. Voters reject that proposal, the term fails, and its honest leader is skipped for 30 s.
In the simulator a draw follows within 10 ms, so commits do not pause. The equivocation leaves evidence.

**Cause.** A validator may sign one proposal per view, and the early one (B9) has used it.

**Fix.** None was built. A second proposal needs another kernel rule, and without early proposals commits pause for a round trip in every term. Voters could spare the leader only if all of them held its early proposal.

**Test.** `equivocation_in_a_last_view_does_not_end_the_next_term` is the expected failure.
