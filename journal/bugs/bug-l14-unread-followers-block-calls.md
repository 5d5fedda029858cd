# L14: unread followers block a call (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** With 20 unread followers, a Rust client's calls to their validator get no response.

**Cause.** The HTTP/2 window of the shared connection is 16 stream windows.

**Fix.** None yet.

**Test.** `unread_followers_of_a_client_block_none_of_its_calls` in `crates/node/src/api/tests/limits.rs`. It is an expected failure.
