# K935: the relay takes another server's response for the gateway's

**Found by.** A model-made reading of the relay, and then a test with a server that is no gateway.

**Symptom.** After a page with status 200 the relay stays on that URL for good. By reading, a page with 400 is stored as each row's error, and one with 404 makes a recorded predecessor missing.

**Cause.** It judged a response by its status alone, and took the failure to parse it for one of the database.

**Fix.** A response counts only if its body has a position, or one of the gateway's errors about a row. Otherwise the relay goes to the next URL. Status 413 is about
the row whoever sends it, and is stored as `too_large`.

**Test.** `test_the_relay_leaves_a_server_that_is_no_gateway` in `system_tests/test_outbox_faults.py`. Without the fix it fails at its first case, the page with 200.

**Cost.** None.
