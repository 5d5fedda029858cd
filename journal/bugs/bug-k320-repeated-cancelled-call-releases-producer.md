# K320: one timeout reordered a producer that repeated every record

**Found by.** The model-made test of the fix of K316, which caused it.

**Symptom.** Record 0 expired, and the call for record 1 timed out. The producer repeated it and gave the refused futures of records 1 to 22 to a consumer, which repeated them in order.
The ledger held `0, 23, 24, 1, ...`. Both SDKs had the bug.

**Cause.** Once record 0 was repeated, the producer's first failed record was the cancelled one. `start_submission` then failed itself, which released the task past all its refused records.
In Python, another task's cancelled call for the same id had that effect too.

**Fix.** `start_submission` reports only the task's own cancelled call, and only while none of its refused records has a future.

**Test.** `test_a_cancelled_call_lets_no_record_pass_the_refused_records_of_a_producer` and `a_cancelled_call_lets_no_record_pass_the_refused_records_of_its_task` failed before.

**Cost.** A producer that omits a cancelled record behind an earlier failure stays refused until its refused records are repeated, it reads an error, or it calls `skip_failed_records`.
