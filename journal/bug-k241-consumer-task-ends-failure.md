# K241: an ordered failure ends when a task other than the submitting one reads it (open)

**Found by.** The model-made test of ordered mode, as a lead. It repeats in both SDKs.

**Symptom.** A producer starts record A, and passes its future to a consumer task. A expires, and the consumer reads the error. The producer,
which has not heard of it, starts B. After the retry of A the ledger has B, A. `tokio::spawn(client.submit(..))`, `asyncio.create_task` and
`asyncio.gather` read errors in the same way.

**Cause.** The SDK sees that an error was read, but not which code has learned of it.

**Attempt.** In the Python SDK, we let only the retry of the failed id end a failure. The expected-failure test then passed, and
`test_a_caller_may_omit_a_record_whose_failure_it_has_received` failed: a program that omits A, or replaces it under a new id, could never submit
again. Release 0.2.0 allows both, and an invalid record leaves no other choice.

**Why no compatible fix exists.** Those two tests make the same calls from the same tasks, in the same order: the producer starts A, a consumer reads its
error, and the producer starts B. They differ only in whether the producer knows, which the SDK cannot observe. One needs B to be refused, and the
other needs it recorded. So no rule by task identity helps either. A fix needs an explicit call that ends a failure, which every ordered program would have to add.

**Test.** `test_a_failure_that_only_a_consumer_task_has_received_stops_the_producer`, an expected failure for both SDKs. `submit --file` is not
affected: each of its tasks reads its own outcomes, and ends at the first failure.
