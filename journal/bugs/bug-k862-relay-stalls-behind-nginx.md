# K862: the relay stalled behind the defaults of nginx

**Found by.** A model-made test of the connectors.

**Symptom.** Two relays recorded 777 of 10,000 rows in 90 s.

**Cause.** Each opened 500 calls, and nginx carries 256. The successors of dropped rows then kept their predecessors out.

**Fix.** At most 64 open calls per relay, [none of which waits for another](bug-k858-conflict-does-not-stop-trade.md). The same rows took 20 s on a busy machine.

**Test.** `test_only_trades_with_a_bad_row_stop_behind_nginx_under_faults` in `system_tests/test_outbox_faults.py`.

**Cost.** That of K858.
