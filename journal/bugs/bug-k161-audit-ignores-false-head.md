# K161: an audit succeeded after a signed false head

**Found by** the model-made test of the governance fixes.

**Symptom.** `audit follow` ignored a forged head with an unknown validator-set hash. `audit compare` saved evidence of a false
answer to its first head queries, and printed "no validator differs".

**Cause.** The commands dropped undecided evidence, and `compare` never consulted the evidence that it had saved.

**Fix.** Undecided evidence is kept until a linearizable read has revealed every set, and is then judged as a validator would. If no
quorum answers before the command ends, it is saved and the command fails. Both commands end with the same check.

**Tests.** `test_a_false_head_fails_the_audit`, for both commands and both forgeries.

**Cost.** With undecided evidence, the exit can take 10 s longer.
