# K1018, K1019, K1039 to K1041: `AsyncClient`'s calls before their first step

**Found by** model-made tests on real processes, of the fixes of K997, K1013 and K1014, and of the attempts below. All five are in release 0.5.0. Release 0.4.0 was not run.

In 0.5.0 a call with streams started when it was made. Any other started when its coroutine ran, or when a later call had or named one of its ids.

| Id | Symptom | Cause | Expected failure of 0.5.0 in `clients/python/tests/test_streams.py` |
|---|---|---|---|
| K1018 | A call with an id of a just cancelled `submit_many` recorded all 500 records of that batch | A cancelled task's coroutine looks unstarted until the event loop runs again | `test_no_call_starts_a_cancelled_task_that_has_not_run` |
| K1039 | The same at any later time, if `wait_for` wraps the coroutine | The inner coroutine stays unstarted | `test_no_call_starts_a_wrapped_coroutine_whose_task_is_cancelled` |
| K1040 | A cancelled update that is still unsigned is recorded | The cancellation precedes the coroutine's body, which would cancel the call, and the task's traceback keeps that alive | `test_an_unsigned_update_is_not_sent_once_its_unstarted_task_is_cancelled` |
| K1041 | An update is recorded although the call that it names gets a conflict, if another thread is starting that call | Its coroutine counts as started before the native client has the call | `test_an_update_does_not_overtake_a_call_that_another_thread_starts` |
| K1019 | A finished task keeps its unreferenced client open until a garbage collection | The client holds the function that can start that call, which refers to the client | `test_a_finished_task_does_not_keep_its_client` |

**Failed attempts.** Both broke plain use of `gather`, which is worse than these cases, and both are undone.

| Attempt | Fixed | Caused |
|---|---|---|
| No call starts another. An update registers the named record as a cancelled call, and compares its content with the ledger (705497c2) | K1018, K1019 | K1035: an earlier task counted as the last call of its id. K1036: the update never learned the named call's outcome, so it was refused, or expired after 300 s. K1037: it polled, which doubled the time of 10,000 pairs |
| A later call only reserves the order of the earlier one, which starts two iterations of the event loop later unless it is cancelled (85293ebb), with a lock for each call (890e8fe7) | K1018, K1019, K1041 | K1044: the updates took the waiting share before their reserved documents. Of 5,000 valid pairs, 69% were unfinished after 40 s, and behind a missing record no call expired |

`test_an_earlier_task_does_not_hide_the_last_call_of_its_id`, `test_a_gathered_update_follows_the_outcome_of_the_call_that_it_names` and
`test_gathered_updates_do_not_take_the_capacity_of_their_documents` fail with those attempts.

**Fix.** Every submission starts at its call, and its coroutine only waits. `_lazy_calls` and the code that guessed from a coroutine's state whether its call was still intended are deleted.

- K1041 and K1019 end with that code. A second cycle remained in the coroutine of a call with an invalid argument, through the error's traceback, and is broken too.
- K1018, K1039 and K1040 end by a change of the contract: **a call that was made may commit.** Such a record can still be recorded, but no other call decides that any more, and it is the rule that already
  held for every cancellation after the first step.

| Option for a cancellation before the first step | Verdict |
|---|---|
| Return a `Task` or a `Future` | `create_task`, `TaskGroup.create_task` and `asyncio.run` refuse it |
| An object with the coroutine protocol, whose `throw` and `close` cancel the call | `inspect.iscoroutine` refuses it. It misses a call inside `wait_for` (K1039), and races with the client's thread, so the contract would be the same. Not built |
| Advance the coroutine into a `try` at the call | `await` refuses a coroutine that has started |
| A plain coroutine. The call ends once nothing refers to that | **Chosen** |

**Cost.** A program that creates coroutines first, and awaits them one by one or under a semaphore, no longer orders or limits them so. The changelog has the step.

**Tests.** `test_call_start.py`: without the fix, no record commits before its coroutine runs, and a finished call keeps its client. `test_an_update_does_not_overtake_a_call_that_another_thread_awaits` is K1041's test.
It now also accepts that the other thread never iterates the records. The tests of K1013, K1018, K1039 and K1040 asserted that a cancelled call is never recorded, and are replaced by one of the new contract:
a retry gets the certificate, and the ledger has the record once. The three tests of the failed attempts are unchanged.
