# K110: `ConflictError` could not be unpickled

**Found by.** The model-made client test.

**Symptom.** One conflict in a worker hung a `multiprocessing.Pool`.

**Cause.** Unpickling passed the message to a constructor that takes a certificate.

**Fix.** `ConflictError` defines `__reduce__`.

**Test.** `test_a_conflict_survives_pickling` in `clients/python/tests/test_termination.py`, which failed with bf8be8d.

**Cost.** None.
