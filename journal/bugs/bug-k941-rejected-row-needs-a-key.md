# K941: a rejected row blocked the rerun of an encrypted file

**Found by.** A model-made test on real processes.

**Symptom.** After the removal of its recipient, the rerun was refused, and wrote no results.

**Cause.** `check_recipients` required a key for each row without a record.

**Fix.** A rejected row, and the rows behind it in its trade, need none. By reading, a row that is refused only through its stream or its `after` still does.

**Test.** `test_a_rejected_row_needs_no_key_of_its_removed_recipient` in `system_tests/test_row_results.py`, which fails without the fix.

**Cost.** One more look-up in that case.
