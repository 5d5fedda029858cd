# K551: a duplicate check reads the disk on a connection thread (open)

**Found by.** A model-made reading of the code.

**Symptom.** strace shows a thread that polls connections reading `ledger/index/*.keys` for the retry of a request with a UUIDv4. The delay of other connections was not measured.

**Cause.** `find_recorded` in `api/admission.rs` searches the index [on the calling thread](../api-threads.md).

**Fix.** None was tried yet.

**Test.** `test_no_connection_thread_reads_the_request_index_from_disk` in `system_tests/test_validator_bugs.py` is the expected failure.
