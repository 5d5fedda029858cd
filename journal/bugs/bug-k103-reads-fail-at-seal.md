# K103: a set change ended a running export or timeline

**Found by.** The model-made tests of the commands and of governance.

**Symptom.** Both exited with "Connection refused" at a key rotation.

**Cause.** All validators restart their API at a seal, and a read of either SDK made one pass over them.

**Fix.** The retry loop of K87 repeats a read for `read_retry_period`. It takes f + 1 validators to prolong the retries
beyond that.

**Test.** `test_a_read_outlasts_a_restart_of_all_validators` in `clients/python/tests/test_reads.py`.

**Cost.** A read of a stopped cluster fails after 10 s instead of at once.
