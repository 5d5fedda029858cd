# K979: refused retries take the permits reserved for predecessors

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes.

**Symptom.** A batch of creations that wait for a late document, and of their appends, times out. The caller retries the appends singly. Once the pending calls and the retries reach `max_pending_requests`, the client sends nothing, not even the document. By reading, that lasts until the first calls expire.

**Cause.** Since K965's fix, a refused retry keeps its permit in `await_final_outcome` while it awaits the earlier calls. `admit_record` gave it a reserved one, because `await_predecessors` also returns on a refusal.

**Fix.** A refused retry drops its permit. It also stops waiting once the earlier call waits for a missing record, and returns `EarlierCallPending`: `PredecessorFailed` would be false if that call commits (K965).

**The same mistake.** A record without a waiting permit took a reserved one after one lifetime of waiting, and then waited at the validators for another. It now keeps waiting for the share.

**Tests.** `a_refused_retry_is_undecided_while_its_first_call_waits_and_keeps_no_capacity` and `records_that_wait_for_longer_than_their_lifetime_leave_capacity_for_their_predecessor` in `pipelines.rs`.

**Cost.** See [the common entry](bug-k971-k981-implicit-order-of-appends.md).
