# K241: an ordered failure ended when a task other than the submitting one read it

**Found by.** The model-made test of ordered mode, as a lead. It repeated in both SDKs.

**Symptom.** A producer starts record A, and passes its future to a consumer task. A expires, and the consumer reads the error. The producer,
which has not heard of it, starts B. After the retry of A the ledger had B, A.

**Cause.** One flag for the whole client said that an error had been read, whichever task had read it.

**Fix.** Each SDK also lists the failed and refused ids of each submitting task. Until that task itself receives an error, it may submit only those, in their order,
and ids that are recorded. Any task's retry removes an id from the list, so a consumer can repair the order while the producer continues. In Python, an
error that `gather`, `shield` or `wait_for` passes on counts for their caller, and a thread of the blocking client counts as one task.

| Option | Why not |
|---|---|
| Only the retry of the failed id ends a failure, the first attempt | Every program that omits an invalid record would need a new call. One bad request would stop a server that has a task per request |
| Block only until the first failed id is retried | The producer's next record passes the other failed ones |
| Raise the first refusal from `start_submission`, and admit the next call | A producer that only logs it passes the failed record |

**Test.** `test_a_failure_that_only_a_consumer_task_has_received_stops_the_producer`, which was an expected failure for both SDKs, and
`test_a_producer_continues_only_after_all_of_its_failed_records_are_repeated`. `test_a_caller_may_omit_a_record_whose_failure_it_has_received` made the same calls
as the first and required the opposite result. That case now calls `skip_failed_records`, and five other ways to read an error must work without it.

**Cost.** A program that omits a failed record, and never reads an error in the submitting task, must call `skip_failed_records`, which the error message names. An ordered client keeps its last 65,536 recorded ids.
In Rust, a cancelled call that fails stays listed until its id is submitted again.

**Limit.** A task that both submits and reads, as in `spawn(client.submit(..))`, has received its error. The SDK cannot tell whether the code that spawns the next such task
knows of it, and admits that call. K305 has the proof and the expected failure.
