# K978: a silent validator with a slow handshake makes a read time out

**Found by.** A model-made test of the fix of L15, on real processes.

**Symptom.** After one failed call to an honest validator, `timeline` failed at its timeout of 30 s.

**Cause.** A slow handshake extends a call's timeout. The attempt waited for that silent call, and repeated failed calls only during a transfer.

**Fix.** It repeats them while any call is running.

**Test.** `a_failed_call_is_repeated_beside_a_silent_one`. It fails without the fix.

**Cost.** One call per unavailable validator and 5 s, while a read waits.
