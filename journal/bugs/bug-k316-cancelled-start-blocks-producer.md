# K316: one timeout of `start_submission` refused a Python producer permanently

**Found by.** The model-made test of the fix of K303, which caused it for `asyncio.wait_for`. With `asyncio.timeout`, the fix of K241 caused it.

**Symptom.** An ordered producer gave its futures to other tasks. It caught one `TimeoutError` of a slow signature and omitted that record. All 89 later records were refused.

**Cause.** The cancelled id was listed for the producer, but the call returned no future, so no task could read its error. Each refusal went to a consumer task.

**Fix.** If a task's first failed record is a cancelled call, `start_submission` raises the refusal itself. The task has then read an error, and may repeat or omit the records.
The Rust SDK did so only while no other task had read an error, and now follows the same rule.

Counting the cancellation as the receipt was rejected. One timeout often covers both `start_submission` and its future. Such a program cannot tell that the record was never queued,
so it would start the next record and repeat the first one later, in the wrong order.

**Test.** `test_a_producer_gets_one_refusal_after_a_timeout_of_start_submission` and `a_producer_gets_one_refusal_after_it_has_cancelled_start_submission` failed before. The original program, once it also catches that error, certifies 98 of 100 records.

**Cost.** A program that cancels `start_submission` and omits the record must handle one `PredecessorFailedError` from its next call.
