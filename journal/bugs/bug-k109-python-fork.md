# K109: after `fork` a Python call hung despite its timeout

**Found by.** The model-made client test.

**Symptom.** In a forked child, `submit(timeout_s=2)` of an inherited `Client` never returned.

**Cause.** The call and its timeout ran on the event loop's thread, which the child lacks.

**Fix.** A call in another process raises `ClosedError` with the cause, and `close` does nothing there, because the TLS
connections are the parent's. The calling thread also has a timeout of its own.

**Test.** `test_an_inherited_client_fails_in_a_forked_process` in `clients/python/tests/test_termination.py`, which failed
with bf8be8d.

**Cost.** None.
