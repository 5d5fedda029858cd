# K190: the fix of K157 delayed commit certificates

**Found by.** The model-made test of the second group of fixes.

**Symptom.** With 20 auditors reading, one key's `GetOutcome` calls delayed the certificates of its member's other keys
by 7 to 11 s.

**Cause.** Every reply waited for the member's debt, also one that adds nothing to it.

**Fix.** The reply to a request that passed verification is not charged and never waits. A request with a recorded id is
still charged before that.

**Test.** `certificate_of_a_new_record_does_not_wait_for_the_debt_of_its_member`.

**Cost.** Up to 64 conflicting copies that are pending when a document commits get it without a charge. A member's
retries and look-ups still wait for its own debt.
