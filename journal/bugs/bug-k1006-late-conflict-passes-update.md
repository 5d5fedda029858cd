# K1006: an update passed a conflict that arose during the run of its file

**Found by.** A model-made test of [K984](bug-k984-after-passes-conflicting-row.md)'s fix, on real processes.

**Symptom.** Another process recorded the id of a row without streams after the run's look-up. That row got a conflict, and the update whose `after` named it was recorded.

**Cause.** An absent row without streams counted as recorded, because its id was certain to get a record.

**Fix.** That suffices only for a successor without streams. An update awaits the result of every row that it names, or is linked to its request.

**Test.** `test_an_update_fails_behind_a_conflict_that_arises_during_the_run` in `system_tests/test_row_results.py`, which fails without the fix.

**Cost.** An update whose `after` is a row without streams of another trade can be sent one commit later, and so are the next rows of its trade. Within one trade that was K1012, which is fixed.
