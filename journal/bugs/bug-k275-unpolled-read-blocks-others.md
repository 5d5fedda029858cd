# K275: a Rust stream or read that was not being polled blocked the client's other reads

**Found by** the model-made client test.

**Symptom.** In a `select!` loop over `follow`, a call in another branch hung without an error. So did a read in the body of a loop over
`buffered(100)` reads.

**Cause.** The caller's future held a connection's lock during the handshake, and waited for the client's read permits. It kept both while nobody
polled it, and its timeouts were suspended with it.

**Fix.** Each handshake, and each read that takes a permit or the lock of member proofs, runs in a task. Dropping the call cancels the task.
Its received bytes, budget waits and failures still count for the caller's `limit_stall`. The Python SDK needs no change, because its event loop
runs every started coroutine.

**Tests.** `a_follower_that_is_not_polled_during_its_handshake_blocks_no_call` and `reads_that_are_not_polled_block_no_other_read` fail without the fix.

**Cost.** One task per read.
