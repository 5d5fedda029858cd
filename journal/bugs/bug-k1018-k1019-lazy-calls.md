# K1018, K1019, K1039 to K1041: `AsyncClient`'s calls before their first step

**Found by** model-made tests on real processes, of the fixes of K997, K1013 and K1014, and of the attempts below. **All five are open.** Release 0.4.0 was not run.

A call with streams starts when it is made. Any other starts when its coroutine runs, or when a later call has or names one of its ids.

| Id | Symptom | Cause | Expected failure in `clients/python/tests/test_streams.py` |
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

**What remains to try.** The second attempt's lock and its weak reference to the call, with an immediate start, passed the scripts of K1019, K1041, K1044 and the earlier ones. It was not kept, because no independent test
of it could follow. For K1040, a coroutine object whose `throw` and `close` cancel the call is untried.
