# K284: an ordered Rust submission that was no longer polled blocked later ones

**Found by.** A model-made search for the cause of a like bug in reads.

**Symptom.** A `submit` future waited for capacity, and its caller awaited a later `submit` first, as the body of a loop over `buffered` does. Neither returned.

**Cause.** The wait for the permit and the signature ran inside the caller's future, which kept its entry of the chain unsent.

**Fix.** If they do not finish at the first poll, they continue in a task. Dropping the call still ends that task, and fails its entry at once.

Unordered calls are unchanged, because parallel tasks would reorder those that wait. They block others only once `max_pending_requests` of them are unpolled.

**Test.** `an_ordered_call_that_is_no_longer_polled_blocks_no_later_one`, which timed out before.

**Cost.** Up to three allocations per ordered record, and a task for each that has to wait.
