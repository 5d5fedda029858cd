# K249: a multi-line row took the explicit id of another row, and was dropped

**Found by.** The model-made test of ordered mode. No release has it.

**Symptom.** A file had a recorded row with its `request_id` from `--results-output`, and the same text again without an id. With
`--matching-rows existing` the command exited with 0, and the ledger had one record.

**Cause.** The ids of a file's forms were derived without regard to its explicit ids.

**Fix.** No form and no spare id uses an explicit id of the file, wherever its row is.

**Test.** `test_a_row_never_takes_the_explicit_id_of_another_row`. Six of its nine cases failed before.

**Cost.** None.

**A related lead, left unchanged.** A row that is `new` keeps its unscoped id if the earlier record has other line ends. A later file with two such
rows and `existing` then matches both records, as a run confirmed, which is what that option says. A scoped id would differ from that of 0.2.0, whose rows may be in flight.
Likewise `new` records the rows of an interrupted 0.1.0 run again, because that release named no file. Without the option the command refuses, and now names this case.

**A test that was restored.** `the_waiting_rows_of_one_trade_delay_no_other_trade`
replaces the test of the removed `SigningQueue`.
