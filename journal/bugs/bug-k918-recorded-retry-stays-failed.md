# K918: a recorded update stayed in an ordered client's failed list

**Found by.** A model-made test on real processes, and a model-made review that found the test's assertion weakened.

**Symptom.** A restarted ordered client repeated a rejected update and a recorded one, and skipped the rejected id. New records still got `PredecessorFailed`.

**Cause.** The fix of K834 kept every looked-up id in the list, also if the ledger held the same content.

**Fix.** The look-up removes the id if the content is equal, unless a second call has listed it too: that one may be changed.

**Test.** `a_retry_behind_a_failure_returns_its_outcome_in_every_mode` asserts the whole list.

**Cost.** The list keeps the stream names of each failed update.
