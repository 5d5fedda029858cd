# K941: a rejected row blocked the rerun of an encrypted file

**Found by.** A model-made test on real processes.

**Symptom.** After the removal of its recipient, the rerun was refused, and wrote no results.

**Cause.** `check_recipients` required a key for each row without a record.

**Fix.** If a key is missing, the command derives which rows the ledger's rejections and conflicts refuse, through their trades, streams and `after`s. Those need no key, and are not signed.
The first fix covered only the rows behind a rejection in their trade.

**Tests.** `test_a_rejected_row_needs_no_key_of_its_removed_recipient` and `test_a_refused_row_needs_no_key_of_its_removed_recipient` in `system_tests/test_row_results.py`, which fail without their fixes.

**Cost.** In that case, two more look-ups and the certificate of each recorded update (unmeasured).
