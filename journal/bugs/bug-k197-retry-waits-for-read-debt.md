# K197: an exact retry waits for its member's read debt

**Found by.** The model-made test of the third group of fixes.

**Symptom.** While a member's `GetOutcome` calls and 20 auditors exhaust the read budget, a retry delays the later
certificates of its stream by up to 9 s.

**Cause.** The fix of K75 gave a member one debt for all kinds of reply, and a stream built one outcome at a time.

**Fix.** A member has separate debts for `GetOutcome`, for look-ups on streams, and for requests with recorded ids. An exact retry adds
nothing to the last, so only the member's conflicts can delay it. A reply that must wait leaves its stream's queue, so that later replies
pass it. A task does that waiting, because a stream whose caller reads nothing is not polled, and would keep the member's lock.

Reading the entry first and charging afterwards was rejected: cancelled calls would escape the budget, which is K75.

**Tests.** `certificate_of_an_exact_retry_does_not_wait_for_the_debt_of_its_member` and `a_retry_passes_the_waiting_lookups_of_its_stream`.
The second fails if a waiting reply blocks its stream.
In the original case, the slowest of 58 new records took 0.02 s. The wait has moved into `receive_notice`, so
`lookups_and_conflicts_of_a_document_are_paced_by_the_read_budget` now awaits that call. Its assertions are unchanged.

**Cost.** A member can owe 3 MiB instead of 1 MiB.
