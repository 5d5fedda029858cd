# K317: a Rust task that had read its ordered error stayed refused

**Found by.** The model-made test of the fix of K305, which caused it.

**Symptom.** A task that read an error between two polls of a `buffered` stream was refused without a time limit. After one invalid record, `buffer_unordered(16)` refused
686 to 755 of 2,000 records, and two joined sequential loops 26 to 199 of 600.

**Cause.** The error released its task only when all earlier `submit` futures ended, which a suspended future never does. Until then each refusal returned at once.

**Fix.** A call that is refused while earlier calls hold an error waits for the pending records. If none of those calls then returns within 100 ms and one more poll,
they are suspended, and its own error releases the task. A combinator polls its woken futures first, so `buffered` still keeps the order.

**Test.** `an_earlier_call_causes_at_most_one_refusal_of_a_loop_that_reads_its_errors` failed before. In three runs of the original programs, the suspended case continued,
`buffer_unordered(16)` refused 19 to 23 records, and the loops 1. K305's program kept its order in 30 of 30 runs.

`no_call_passes_a_failed_record_whose_error_buffered_withholds` awaited its later calls without polling the earlier one, which is this bug's program and not that of `buffered`.
It now begins both later calls after the earlier outcome is ready but before that is polled, and still requires both refusals.

**Cost.** Such a refusal takes as long as the pending records, and 100 ms more behind suspended calls. The SDK cannot tell `buffer_unordered` from `buffered`,
so each slot of the buffer can be refused twice: once with the failure, and once while the earlier calls are pending.
