# K13e: a challenge's undecided evidence displaced proven evidence

**Found by** a model-made reading of `challenges.rs`, which ignored `is_proven`.

**Cause.** A validator that had missed a set change could get a head of the next set in a challenge. The core took that receipt for proven evidence, as it
takes that of the API, which confirms its ledger first. It then dropped real evidence against the same validator, and the next set refuted the held one.
Nobody was flagged falsely, because a block's builder knows every set.

**Fix.** Such evidence reaches the core as undecided, like that of a peer. Catch-up submits only decided evidence.

**Tests.** `evidence_that_the_reader_cannot_judge_reaches_the_core_as_undecided` and `undecided_evidence_of_a_challenge_displaces_no_proven_evidence`.
It was not shown on real processes.

**Cost.** None.
