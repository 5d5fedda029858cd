# K305: ordered calls passed a failed record whose error a combinator or a task withheld

**Found by.** The model-made test of the fix of K241.

**Symptom.** A Rust loop over `buffered(8)` calls of `submit` repeated from its first error. After a signer error at record 20, the ledger had 19, 23 to 26, and then 20.

**Cause.** `buffered` polls the failed call to its end, which counted as receipt. It withholds that error behind the earlier outcomes, and meanwhile begins new calls.

**Fix.** An error of `submit` releases its task only once that task's earlier `submit` calls have returned or are dropped. From then on, `buffered` yields the error before it polls a new call.
A sequential program has no such earlier call, and `start_submission` is unchanged.

**Test.** `no_call_passes_a_failed_record_whose_error_buffered_withholds`. `buffered_calls_that_retry_at_once_can_omit_a_failed_record` shows that the refusals end.

**Cost.** A task that omits a failed record is refused until its earlier calls end. K317 bounds those refusals. Each ordered `submit` takes two more locks.

## Still open

The SDK cannot see an error that is withheld outside its futures: in the handle of `spawn(client.submit(..))`, or by a future that awaits something else after its call. `buffered` over
`Submission`s is not covered either. No fix exists that keeps the programs of 0.2.0. Take one that spawns A, reads its error from the handle, omits A and spawns B, and one that spawns B after A
has failed, without reading the handle. The SDK gets the same calls and polls from the same tasks. The first needs B admitted, and the second needs it refused.
`test_a_caller_may_omit_a_record_whose_failure_it_has_received[task]` is the first. The expected failure `test_a_spawned_call_does_not_pass_a_failed_one_whose_task_is_unread` is the second.

A `submit` in the body of a loop over `buffered` is the same case. If call 1 fails before call 0 returns, the stream yields outcome 0 and queues the error, and the body's call passes it.
The SDK gets the same calls, polls and drops from a task that awaits `join_all` of both calls, reads the error and omits the record.
`a_task_may_omit_a_record_whose_error_join_all_has_returned` and the expected failure `a_call_in_the_body_of_a_buffered_loop_does_not_pass_a_queued_error` are that pair.
