# K194: the fix of K159 also refuses Python 0.1.0 (open)

**Found by.** The model-made test of the second group of fixes.

**Symptom.** After a quorum's recovery of a governance key, that SDK's subscriptions by member raise
`UnauthorizedError`, although they would miss nothing.

**Cause.** Its calls have the same headers as those of the released Rust SDKs, which would silently miss records.

**Fix.** None. A validator cannot tell them apart by any field, and undoing K159 would restore a wrong answer in place
of a visible failure. A recovery in a form that released readers can apply would remove both refusals.

**Test.** `released_subscribers_by_member_are_served_after_a_key_recovery` is expected to fail.

**Cost.** Those subscribers must be upgraded before a recovery.
