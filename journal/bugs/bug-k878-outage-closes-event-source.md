# K878: an outage closes standard EventSource clients (open)

**Found by.** A model-made test on real processes.

**Symptom.** They reconnect during the outage, get 503, and never reconnect again.

**Cause.** `stream_events` reports an outage by its status, and the standard permits a reconnection only after 200.

**Fix.** None was tried yet.

**Test.** `test_an_outage_does_not_close_an_event_source` in `system_tests/test_gateway_bugs.py` is the expected failure.
