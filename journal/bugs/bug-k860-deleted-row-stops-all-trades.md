# K860: deleting an invalid row stopped every trade

**Found by.** A model-made test of the connectors.

**Symptom.** Its successor got 504 for good, no later answer was stored, and no row had an error.

**Cause.** [One unanswered call failed its whole batch](bug-k858-conflict-does-not-stop-trade.md), and nothing noticed a predecessor that would never come.

**Fix.** If the outbox lacks a row's predecessor, the relay asks the ledger. Unless that id is a record of the same trade, the row gets `predecessor_missing`.
A trigger on deletion was rejected, because it misses `TRUNCATE` and rows that are already deleted.

**Limit.** A deleted row whose id was in conflict with a record of its own trade counts as recorded.

**Test.** `test_a_deleted_row_stops_its_trade_unless_it_is_recorded` in `system_tests/test_outbox_faults.py`.

**Cost.** Two reads for a row whose predecessor was deleted.
