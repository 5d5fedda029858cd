# K1012 to K1014: regressions of the fixes of K997 and K1006

**Found by** a model-made test of those fixes, on real processes.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| K1013 | An update whose `after` named a record of a cancelled `submit_many` made Python record that whole batch | The traceback kept the call's entry alive | Only a coroutine that has neither run nor ended is started |
| K1014 | An update was recorded although the last call with its `after` got a conflict | An older call whose coroutine had not run started later, and so counted as the last | A call first starts the earlier calls of its ids |
| K1012 | A file of one trade whose updates each name the preceding document takes one block per row: 2,000 rows in 41 s instead of 0.7 s | The command held such an update until its `after` had a result, which may be a conflict | It joins its trade's chain at once, whose links match only this run's request of that row. Once that row has left the chain, the update is not sent again before its result is known |

**Tests.** `test_an_update_does_not_start_a_cancelled_call` and `test_an_earlier_lazy_call_does_not_hide_the_last_call_of_its_id`. [K1018](bug-k1018-k1019-lazy-calls.md) is their remainder.
K1012: `test_updates_that_name_the_documents_of_their_trade_share_blocks`, whose 400 rows took 400 blocks without the fix. `test_a_sent_update_follows_another_copy_of_its_document_only_if_the_content_is_equal`
guards K1006 for updates that are in flight.

**Cost of K1012's fix.** One task for each such update. Unmeasured.
