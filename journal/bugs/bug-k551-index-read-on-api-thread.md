# K551, K550: a duplicate check reads the disk on a connection thread

**Found by.** A model-made reading of the code.

**Symptom.** strace shows a thread that polls connections reading `ledger/index/*.keys` for the retry of a request with a UUIDv4. The delay of other connections was not measured.

**Cause.** Admission searched the index [on the calling thread](../api-threads.md), and again on the one thread that delivers the results of verification.

K550 is the same wait for a member of which release 0.3.0 recorded [a far-future id](bug-k367-far-future-request-id.md), until its index is rebuilt.

**Fix.** A connection thread answers only from memory. Otherwise the request waits in its session's `LookupQueue`, with the later ones behind it, for a
[look-up on another thread](../parallel-lookups.md). The check after verification resumes from that result in memory. The certificate of a recent entry
is read with `RWF_NOWAIT`, and on another thread if the page cache lacks it.

**Tests.** `test_no_connection_thread_reads_the_request_index_from_disk` in `system_tests/test_validator_bugs.py` was the expected failure.
`a_session_keeps_its_order_and_reads_no_run_on_its_thread` fails every read of a run on the connection thread. K550 takes the same path, and has no test of its own.
