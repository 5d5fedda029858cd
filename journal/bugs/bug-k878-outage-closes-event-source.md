# K878: an outage closes standard EventSource clients

**Found by.** A model-made test on real processes.

**Symptom.** They reconnect during the outage, get 503, and never reconnect again.

**Cause.** `stream_events` reports an outage by its status, and the standard permits a reconnection only after 200.

**Fix.** An outage, a stop and a refused key give 200 with the `error` event. So does the limit of streams, for a caller with `Accept: text/event-stream`; others keep their 429.
A proxy without a replica answers 502 itself, so the manual has a tested nginx rule for that.

**Test.** `test_an_outage_does_not_close_an_event_source` in `system_tests/test_gateway_bugs.py`. `test_an_event_source_gets_each_record_once` in `system_tests/test_gateway_events.py` runs Chromium's `EventSource` through three restarts and a lost quorum, directly and behind nginx. Both fail without the fix.

**Cost.** The metrics count such a call under status 200. `kiravale_gateway_ready` shows the outage.
