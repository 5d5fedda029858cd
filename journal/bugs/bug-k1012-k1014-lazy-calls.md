# K1012 to K1014: regressions of the fixes of K997 and K1006

**Found by** a model-made test of those fixes, on real processes.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| K1013 | An update whose `after` named a record of a cancelled `submit_many` made Python record that whole batch | The traceback kept the call's entry alive | Only a coroutine that has neither run nor ended is started |
| K1014 | An update was recorded although the last call with its `after` got a conflict | An older call whose coroutine had not run started later, and so counted as the last | A call first starts the earlier calls of its ids |
| K1012 | A file of one trade whose updates each name the preceding document takes one block per row: 2,000 rows in 41 s instead of 0.7 s | Such an update now waits for the result of its `after`, which may be a conflict | **None.** It is the cost of K1006's fix, and that wrong answer was worse |

**Tests.** `test_an_update_does_not_start_a_cancelled_call` and `test_an_earlier_lazy_call_does_not_hide_the_last_call_of_its_id`. K1012 has no expected failure.
