# K99: Python's `close` leaked connections

**Found by.** The model-made client test.

**Symptom.** Clients that were closed while a read connected left 32 connections open, and the validator refused the key.

**Cause.** `open_call` checked for a closed client before the handshake, and not after it.

**Fix.** It closes a connection that completes after `close`, and raises `ClosedError`.

**Test.** `test_close_ends_a_connection_that_is_being_opened` in `clients/python/tests/test_termination.py`, which failed
with bf8be8d.

**Cost.** None.
