# K859: about 66 invalid rows exhausted both gateways

**Found by.** A model-made test of the connectors.

**Symptom.** No trade progressed, and the gateways answered nobody.

**Cause.** The relay stored one error per batch, abandoned the other calls and sent them again. Each successor of an invalid row waited at the gateway for 5 minutes.

**Fix.** [No successor is sent](bug-k858-conflict-does-not-stop-trade.md). Each call has its own worker, which stores its answer or cancels it.
A row above the gateway's limit gets its error without a call, because an upload above 64 MiB ends without a status.

**Test.** `test_invalid_rows_leave_no_call_open` in `system_tests/test_outbox_faults.py`.

**Cost.** That of K858. Each pass also reads the first row of every stopped trade.
