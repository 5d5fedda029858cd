# K877: an error event resets a consumer's id (open)

**Found by.** A model-made test on real processes.

**Symptom.** After two restarts of a gateway with no record between them, a consumer that stores each event's id receives the whole history again.

**Cause.** Neither the `error` event nor an unchanged heartbeat repeats the id.

**Fix.** None was tried yet.

**Test.** `test_an_error_event_repeats_the_id_from_which_to_resume` in `system_tests/test_gateway_bugs.py` is the expected failure.
