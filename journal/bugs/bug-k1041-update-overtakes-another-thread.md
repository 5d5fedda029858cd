# K1041: an update overtook a call that another thread was starting

**Found by** a model-made test of the fix of [K1018](bug-k1018-k1019-lazy-calls.md), on real processes. It is a remainder of K997.

**Symptom.** With `run_coroutine_threadsafe`, a large batch got a conflict, and the later update that named its record was recorded on the old content.

**Cause.** While the loop's thread encoded the batch, its coroutine counted as started, but the native client did not have the call yet.

**Fix.** A call counts as started only once the native client has it. A lock makes a later call wait for that.

**Test.** `test_an_update_does_not_overtake_a_call_that_another_thread_starts`, which fails without the fix.

**Cost.** One lock for each call without streams. Unmeasured.
