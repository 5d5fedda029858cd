# K853: waiting records filled a gateway, which then refused their predecessor

**Found by** a model-made test of release 0.4.0.

**Symptom.** The predecessor got 429 until its successors expired.

**Cause.** `admit_record` gave permits in arrival order, and a waiting record keeps its permit.

**Fix.** Records with `after` take at most three quarters of the records and of the bytes. Beyond that, one is admitted only if the ledger holds its `after` or its own id, so the first missing record of any chain gets in.

**Test.** `test_waiting_records_leave_capacity_for_their_predecessor` in `system_tests/test_waiting_records.py`.

**Cost.** Beyond the share, a record takes up to two look-ups.
