# K858: a conflict did not stop its trade

**Found by.** A model-made test of the connectors.

**Symptom.** The first row of a trade had an id that another record used. The payment was recorded before the issuance.

**Cause.** The relay sent 500 rows at once and left the order to `after`, which names only an id. The other record satisfied it.
K859, K860 and K862 have the same cause: calls that wait for other calls.

**Fix.** The relay sends only the first unrecorded row of each trade, found by a walk over an index, and serves the trades round-robin. A trigger relinks the successor
of a row that gets a new id. Pipelining with a link to the content was rejected: its waiting calls still hold connections of the proxy and the gateway.

**Test.** `test_a_conflict_stops_its_trade_until_the_row_has_a_new_id` in `system_tests/test_outbox_faults.py`.

**Cost.** One trade records one row per commit latency, which is about three a second across continents. All trades together record `MAX_OPEN_CALLS` rows in that time; it was 500.
