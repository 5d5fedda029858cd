# L14: unread followers blocked a call

**Found by** a model-made test of release 0.4.0.

**Symptom.** With 20 unread followers, a Rust client's calls to their validator got no response.

**Cause.** The HTTP/2 window of the shared connection was 16 stream windows.

**Fix.** It covers all 128 streams that a validator allows.

**Test.** `unread_followers_of_a_client_block_none_of_its_calls` in `crates/node/src/api/tests/limits.rs`. It calls for 5 s instead of 60, because a validator closes a connection on which a response has stalled for 60 s.

**Cost.** Each unread follower can hold 8 MiB of the client's memory, up to 1 GiB for a connection.
