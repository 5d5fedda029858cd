# K1017: a file built on a recorded update whose `after` was a conflict

**Found by** a model-made test of the fixes of K984 and K1006, on real processes. Release 0.4.0 has it too.

**Symptom.** A corrected file changed a recorded invoice, repeated its recorded approval, and added a payment. The invoice got a conflict, and the payment was recorded on the approval of the other invoice.

**Cause.** The command dropped the `after` of each row with an entry. And any certificate satisfied the `after` of an update, also that of an update whose own base had failed.

**Fix.** A recorded update keeps its `after`. It is sent at once, but stays in its chain until the named row has a result. If that row or a base has failed, the update gets its certificate and *diverges*:
its trade, its stream, and each update that names it fail. The check of recipients and the model of `test_file_model.py` have the same rule.

**Not chosen.** Holding such a row in the command until its `after` has a result: a rerun of a chain would take one round trip for each row.

**Test.** `test_no_update_builds_on_a_recorded_update_whose_after_is_a_conflict` in `system_tests/test_row_results.py`, whose four cases fail without the fix.

**Cost.** One task for each recorded update with an `after`. The result of a recorded update waits for those of the rows that it builds on. Unmeasured.
