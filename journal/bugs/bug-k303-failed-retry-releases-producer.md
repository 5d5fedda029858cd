# K303: a producer passed a failed record after a failed retry, or through `wait_for`

**Found by.** The model-made test of the fix of K241.

**Symptom.** A producer's record A failed, and so did a consumer task's retry. The producer, which had read no error, then recorded B before A.
With `asyncio.wait_for(client.start_submission(..))` in Python 3.11, one failure was enough.

**Cause.** The admission of a retry removed the id from every task's list, and its failure listed it only for the retrying task. `wait_for` ran each
call in a new task, so the producer had no list.

**Fix.** In both SDKs, a failed retry lists the id again for the tasks that have received no error since. Python's `start_submission` belongs to the task that calls it,
whichever task runs its coroutine. An error that the running task reads counts for the calling one.

**Test.** `test_the_producer_is_refused_until_a_retry_of_the_consumer_succeeds`, whose three cases failed before, and
`a_failed_retry_of_another_task_stops_a_producer_that_has_received_no_error`.

**Cost.** `start_submission` is a function that returns a coroutine, so `inspect.iscoroutinefunction` is false for it.
