# K979: refused retries take the permits reserved for predecessors

**Found by.** A model-made test of [the fixes of K963 to K971](bug-k963-k971-appends-and-retries.md), on real processes. Still open.

**Symptom.** A batch of creations that wait for a late document, and of their appends, times out. The caller retries the appends singly. Once the pending calls and the retries reach `max_pending_requests`, the client sends nothing, not even the document. By reading, that lasts until the first calls expire.

**Cause.** Since K965's fix, a refused retry keeps its permit in `await_final_outcome` while it awaits the earlier calls. `admit_record` gave it a reserved one, because `await_predecessors` also returns on a refusal.

**Fix, not tried.** Drop the permit before `await_earlier_calls`.

**Test.** None in the suite, because the reproduction takes about 14 s. With `max_pending_requests` = 8, three creations and three appends, the document times out if it is submitted 11 s after the retries, and is recorded if after 6 s.
