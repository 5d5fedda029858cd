# K962: a trickled response holds a read after one failure of an honest validator

**Found by.** The model-made `test_faulty_server.py`, by accident: honest validators closed connections of 32 readers of one key, probably at their limit for a key, and `checkpoint get` then hung for 120 s.
The test below causes the failure on purpose.

**Symptom.** While one validator trickles, a read that needs an honest validator whose call has failed once waits for minutes, although that validator is back.

**Cause.** An attempt called each validator once, and did not end while a response was arriving.

**Fix.** During a transfer, `HedgedCalls` calls the unavailable validators again after every fourth `response_timeout`, and yields only a success of such a call. A failed hedge is replaced
at the next interval. Ending the attempt was no option: on a slow link it would discard the only honest response for good.

**Test.** `test_a_trickle_does_not_hold_a_read_whose_other_calls_have_failed`. Its case `get_latest_head` was seen to fail without the fix.

**Cost.** One call per unavailable validator and 5 s, during a long transfer.
