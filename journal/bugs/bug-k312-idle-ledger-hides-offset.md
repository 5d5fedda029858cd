# K312: an idle ledger hid a wrong `ledger_time_offset_s` from a candidate

**Found by.** The model-made storage test.

**Symptom.** The candidate withheld its Match, and recorded it after an idle period. An offset that was too high always passed.

**Cause.** K297's check inferred the offset from the latest head, whose timestamp does not advance in an idle ledger.

**Fix.** The gRPC status has `block_clock_ms`, the clock plus the offset. The candidate compares that with its own, in both directions.

**Test.** `test_a_ledger_time_offset_that_no_block_reveals`, which failed before. It uses an offset that is too high, which needs no idle period.

**Cost.** One optional status field.
