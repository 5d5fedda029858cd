# K156: the fix of K75 delayed commit certificates

**Found by.** The model-made test of the fixes to the API's limits.

**Symptom.** Five look-ups of documents delayed another key's certificate by 7 s while the member read history.

**Cause.** The member's reply debt was paid behind one bulk read of each of its keys.

**Fix.** The payment waits only for the member's next turn at the total, which is at most one read of each other group.

**Test.** `reply_debt_is_paid_before_the_queued_reads_of_its_member`.

**Cost.** After 1 MiB of look-up or conflict replies, the member's replies still wait for that turn: by calculation, 17
ms per reading member or auditor.
