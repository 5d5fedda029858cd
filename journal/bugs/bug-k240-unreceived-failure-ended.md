# K240: an ordered failure ended although the caller had not received it

**Found by.** The model-made test of ordered mode found the first case, and a review of both SDKs the others.

**Symptom.** A later record was recorded before the retry of a failed one.

**Cause.**

| SDK | What ended the failure |
|---|---|
| Python | `submit_many` with the failed id, while failed futures were unread. The fix of K205 covered only single calls |
| Python | `submit_many` read all outcomes at its end, also if it raised an earlier `ConflictError` or was cancelled |
| Python | A task was cancelled after its future had failed. asyncio calls `result` to wake it, and then raises `CancelledError` |
| Both | The failure of an earlier, cancelled call replaced an unread one, and the retry of that call ended both |

**Fix.** One rule decides on retries for single calls and batches. `submit_many` cancels the outcomes that it does not raise, and an `await`
counts only if it raises the error. A failure inherits the unread calls of the one that it replaces. K241 remains.

**Test.** Four tests in `clients/python/tests/test_ordering.py`, from `test_a_batch_with_the_failed_id_ends_a_failure_only_after_all_calls_are_cancelled`
on, which failed before, and `the_retry_of_a_dropped_submission_does_not_end_an_older_failure`.

**Cost.** In these cases the next call gets `PredecessorFailed`.
