# K321: a repeated Rust `start_submission` passes an expired record (open)

**Found by.** The model-made test of the fix of K316. The bug is older than that fix.

**Symptom.** An ordered producer gave its `Submission`s to a consumer, which repeated failed records. Record 0 expired while the call for record 1 waited for capacity.
That call returned `PredecessorFailed`, the producer repeated it, and the ledger held `1, ..., 13, 0`. Python returns a failed future there, and keeps the order.

**Cause.** Every error of `start_submission` counts as read by its task, which may then omit all its failed records, also those whose `Submission` another task holds.

**Why it is open.** The rule of K320 does not cover it: no call was cancelled, and no refused call returned a future. No other fix was implemented, for lack of time to test one.
Returning a failed `Submission`, as Python does, would keep the order. But a program that drops its `Submission`s learns of a failure only from this error,
and would be refused without notice, so a fix must distinguish the two programs.

**Test.** `a_repeated_start_submission_does_not_pass_an_expired_record` is expected to fail.
