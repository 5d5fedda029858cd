# K172: a retired core took an honest proposal for invalid

**Found by** the simulator, in one of 3,000 seeds with set changes.

**Cause.** A validator that missed the abort and then committed the seal still had its optimistic instance. The kernel of a
retired set verifies no proposal, so the sender of a late one was penalized. That lasted only until the core was replaced.

**Fix.** A retired core passes no message to its instance.

**Test.** `retired_core_penalizes_nobody_for_a_late_proposal` fails without the fix.

**Cost.** None.
