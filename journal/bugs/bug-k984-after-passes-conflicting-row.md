# K984: a row was recorded although its `after` named a conflicting row

**Found by.** A model-made test on real processes.

**Symptom.** The transfer of a title failed with a conflict. The payment, a row of another trade with that id as its `after`, was recorded.

**Cause.** The command took any record with that id for the row's own, and did not await a row whose id was recorded at the start.

**Fix.** A row awaits the result of the row that its `after` names, and fails behind a conflict if either updates a stream. Between two rows without streams, any record with the id still suffices: release 0.4.0 promises that such a conflict fails only its row.

**Test.** `test_an_after_that_names_a_conflicting_row_fails_if_either_is_an_update` in `system_tests/test_row_results.py`, of which four cases fail without the fix. The model in `test_file_model.py` had the same mistake.

**Cost.** In a rerun, a new row waits for the certificate of its recorded `after`. Unmeasured.
