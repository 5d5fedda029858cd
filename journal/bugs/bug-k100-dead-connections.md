# K100: after a NAT lost its state, a client committed nothing for 17 to 27 s

**Found by.** The model-made test of failures that other systems have reported.

**Symptom.** All open connections of a client dropped their packets, while new ones worked. Its next submission waited for
the keepalive timeout.

**Cause.** A linearizable read leaves a connection to every validator, and the probe after a silence used one of those.

**Fix.** In both SDKs a probe opens a new connection. The submission then took 0.7 s in Rust and 0.8 s in Python.
Reads and followers had the same fault. They replace a connection that has received nothing since the read began.

**Test.** `client_whose_connections_are_all_dead_commits_before_their_keepalive_timeout` in
`crates/node/src/api/tests/client_connections.rs`, and `test_a_client_whose_connections_are_all_dead_opens_a_new_one` in
`clients/python/tests/test_links.py`. Both fail without the fix. Reads have
`reads_replace_dead_connections_before_their_keepalive_timeout` and `test_reads_replace_dead_connections`.

**Cost.** A handshake per probe, as for a client that has made no such read.
