# K877: an error event resets a consumer's id

**Found by.** A model-made test on real processes.

**Symptom.** After two restarts of a gateway with no record between them, a consumer that stores each event's id receives the whole history again.

**Cause.** Neither the `error` event nor an unchanged heartbeat repeats the id.

**Fix.** Every block has the id from which to resume: records, heartbeats and the `error` event. The standard starts each response with an empty id, so the heartbeat had the same fault.

**Test.** `test_an_error_event_repeats_the_id_from_which_to_resume` in `system_tests/test_gateway_bugs.py`. `test_an_event_source_gets_each_record_once` in `system_tests/test_gateway_events.py` runs Chromium's `EventSource` through three restarts and a lost quorum, directly and behind nginx. Both fail without the fix.

**Cost.** About 10 bytes per heartbeat.
