# K601: a leader's equivocation in its last view ended the next term

**Found by.** A model-made review of [early proposals](../term-boundaries.md).

**Symptom.** The next leader proposed on the head that it had voted for, and another head was notarized. Voters rejected that proposal, the term failed, and its honest leader was skipped for 30 s.

**Cause.** A validator may sign one proposal per view, and the early one (B9) had used it.

**Fix.** A voter that holds such a proposal opens the view (B6) instead of nullifying it. The kernel accepts any proposer, so no safety rule changes. No view is nullified, so no block names a
failed leader. A faulty leader gains nothing: it could already open its first view with a VRF proof.

**Rejected.** A second proposal needs another kernel rule. Without early proposals, commits pause for a round trip in every term.

**Test.** `equivocation_in_a_last_view_does_not_end_the_next_term`, which was the expected failure.

**Cost.** The winner of the draw leads that term, as it led the next one before. The case was not run on real processes.
