# K931: Python warned of a signing task that its loop never ran

**Found by.** CI: `test_the_interpreter_exits_during_calls_and_an_exit_handler_can_submit[callback]` failed once. The code is that of release 0.4.0.

**Symptom.** "Task was destroyed but it is pending", and "coroutine was never awaited", after `asyncio.run`. No outcome was wrong.

**Cause.** The reader of the mailbox can create a task in the last iteration of a loop. The next loop repeats that request, and drops the task.

**Fix.** The coroutine is started before its task, and the task does not report its destruction. A loop gives no notice that it will close, so the task cannot be avoided.

**Test.** `test_a_loop_that_closes_before_a_signing_task_starts_causes_no_warning` steps a loop to that point. It fails without the fix.
