# K1039, K1040: a task that is cancelled before its first step can still be recorded

**Found by** a model-made test of the fix of [K1018](bug-k1018-k1019-lazy-calls.md), on real processes. **Both are open.** They also occur before that fix. Release 0.4.0 was not run.

| Id | Symptom | Cause |
|---|---|---|
| K1039 | A later call with one of its ids sends a cancelled batch, if `wait_for` wraps its coroutine, or if no event loop is running | The inner coroutine stays unstarted, and without a loop the cancellation has not been delivered yet |
| K1040 | A cancelled update that waits unsigned for its predecessor is recorded once that is | Its call starts when it is made. The cancellation precedes the coroutine's body, which would cancel it, and the task's traceback keeps it alive |

Neither reports a false outcome: a cancelled call has none.

**Failed attempt.** Never starting another call (705497c2) would have closed K1039, and caused K1035 to K1037. K1040 has had no attempt.

**Untried.** Return a coroutine object whose `throw` and `close` cancel the call. That closes K1040 for a task of its own, but changes the type that every submission returns.

**Tests.** `test_no_call_starts_a_wrapped_coroutine_whose_task_is_cancelled` and `test_an_unsigned_update_is_not_sent_once_its_unstarted_task_is_cancelled` are the expected failures.
