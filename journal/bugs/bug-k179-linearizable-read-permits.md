# K179: linearizable reads blocked all reads without a quorum

**Found by.** The model-made test of the client fixes.

**Symptom.** With two of four validators paused and 200 calls of `get_latest_head` pending, `get_entry` had no result
after 30 s.

**Cause.** All reads shared the permits of K149, and a read that waits for a quorum holds one until its timeout.

**Fix.** In both SDKs `get_latest_head` has permits of its own.

**Test.** `test_linearizable_reads_without_a_quorum_do_not_block_other_reads` in `clients/python/tests/test_reads.py`.
The Rust test of that name is in `crates/node/src/api/tests/client_connections.rs`.

**Cost.** Rust divides its 112 permits into 64 and 48, to stay below the 128 streams of a connection.
