# K1018, K1019: `AsyncClient` started the calls of other coroutines

**Found by** a model-made test of the fixes of K997, K1013 and K1014, which introduced both.

| Id | Symptom | Cause |
|---|---|---|
| K1018 | A call with an id of a just cancelled `submit_many` recorded all 500 records of that batch | A cancelled task's coroutine looks unstarted until the event loop runs again |
| K1019 | A finished task kept its unreferenced client open | The function that could start its call referred to the client |

**Fix.** No call starts another, so that mechanism is deleted. An update that names an unstarted call only registers that one record, like a call that was cancelled before it was signed. It then compares
that content with the ledger. The Rust client compares the content of the call that `after` named, where it used to take the result of any later call with that id.

**Not chosen.** Searching all tasks for a cancelled one takes quadratic time, and misses a coroutine that another one wraps.

**Tests.** `test_no_call_starts_a_cancelled_task_that_has_not_run` and `test_a_finished_task_does_not_keep_its_client` fail without the fix. `test_after_names_the_last_of_several_calls_that_have_not_run` and
`after_covers_the_content_of_a_cancelled_call_whatever_a_later_call_records` guard the order of calls.

**Cost.** Such an update looks its predecessor up, instead of awaiting its call. If that coroutine never runs and the ledger lacks its id, the update expires. Unmeasured.
