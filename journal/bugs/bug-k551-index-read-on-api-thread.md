# K551, K550: a duplicate check reads the disk on a connection thread (open)

**Found by.** A model-made reading of the code.

**Symptom.** strace shows a thread that polls connections reading `ledger/index/*.keys` for the retry of a request with a UUIDv4. The delay of other connections was not measured.

**Cause.** `find_recorded` in `api/admission.rs` searches the index [on the calling thread](../api-threads.md).

K550 is the same wait for a member of which release 0.3.0 recorded [a far-future id](bug-k367-far-future-request-id.md), until its index is rebuilt.

**Fix.** None was built. Skipping this look-up would leave the one after verification, whose callbacks run one at a time, so every admission would wait for the disk instead.
Retries would also take queue space and be verified. A fix needs asynchronous look-ups that keep the order of each session.

**Test.** `test_no_connection_thread_reads_the_request_index_from_disk` in `system_tests/test_validator_bugs.py` is the expected failure. K550 has none.
