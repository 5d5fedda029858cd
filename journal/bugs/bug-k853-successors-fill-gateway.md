# K853: waiting records fill a gateway, which then refuses their predecessor (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** The predecessor gets 429 until its successors expire.

**Cause.** `admit_record` gives permits in arrival order, and a waiting record keeps its permit.

**Fix.** None yet.

**Test.** `test_waiting_records_leave_capacity_for_their_predecessor` in `system_tests/test_waiting_records.py`. It is an expected failure.
