# K88: `export` failed on an ordinary link

**Found by.** The model-made test of the commands.

**Symptom.** An export of 52 MB at 20 Mbit/s downloaded 64 MB, and then blamed a healthy validator.

**Cause.** A fixed number of reads had fixed timeouts, which discarded partial responses. Each read was then repeated at
every validator, because both SDKs took a slow response for silence.

**Fix.** Both SDKs count each call's response bytes. An arriving response extends its timeout and is hedged by one call
at a time, which is cancelled unless it has twice the rate. Cancelling also closes the socket: with a stream reset
alone, the server's send buffer still drained through the link, and a timeline of 2 MB took 6.0 MB instead of 2.3 MB.
`export` starts with one read, and adapts their number to their durations. That export then took 22 s and 53 MB.

**Test.** `test_reads_keep_what_has_arrived_over_a_slow_link` in `clients/python/tests/test_reads.py`.
`test_a_validator_that_sends_slowly_is_left` guards the opposite case, which passed before too.

**Cost.** An export needs some rounds to reach its full window. A validator that sends a large response slowly holds a
read for 4.8 s instead of 1.2 s.

**Concurrent reads.** A call that was queued behind the client's other responses still looked silent: 14 concurrent Python
reads of 200 KB at 2 Mbit/s downloaded 9.1 MB. In both SDKs such a call now counts as a transfer, and one transfer per
connection is hedged at a time. They download 3.7 MB (`test_concurrent_large_reads_share_a_slow_link`).

**Longer queues.** 30 such reads take longer than the call timeout of 20 s, which ended the queued calls. In both SDKs the
responses to all unary calls to one validator now extend each one's timeout (`test_concurrent_large_reads_may_together_outlast_the_call_timeout`,
and `concurrent_reads_may_together_outlast_the_call_timeout` for Rust). A validator can so hold one call while it answers others, until a hedge replaces it.

With 31 validators they then completed, but took 71 s and 17 MB. Cancelling one transfer retired its connection, whose other calls then
looked silent, and were repeated at every validator. Retired connections now count (`test_calls_on_a_retired_connection_still_count_as_transfers`;
the same change in Rust has no test). Two runs, of 30 and 29 reads, took 33 s and 7.9 MB, and 51 s and 12.4 MB, for 6 MB of entries.
