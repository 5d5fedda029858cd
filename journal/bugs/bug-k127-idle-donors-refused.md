# K127: `reconstruct-log` refused donors that had not voted in the current set

**Found by** the model-made history test, with all validators stopped just after a key rotation.

**Cause.** Only its votes identified a donor, and a set change removes all votes from a log.

**Fix.** A log's signed identity (`bug-k1-undetected-old-vote-log.md`) identifies it too. The identity outlasts set changes
and is mapped through the member, so a donor that missed a change counts. A log that this release has never opened still needs a vote.

**Test.** `donors_that_have_not_voted_are_counted` fails with the mutant that undoes the fix.

**Cost.** None.
