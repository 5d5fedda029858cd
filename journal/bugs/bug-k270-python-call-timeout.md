# K270: Python calls timed out at round trips over 6 s

**Found by** the model-made client test.

**Symptom.** Every call on a new connection failed with "did not answer in 20 s".

**Cause.** The fixed timeout includes the handshakes, so it had to cover three round trips. The Rust SDK starts it after them.

**Fix.** The measured handshakes extend it, as they do the timeout of a discovery (K265).

**Test.** `test_a_measured_handshake_extends_the_call_timeout` fails without the fix.

**Cost.** None at short round trips. Such a client still needs a `read_retry_period_s` above the duration of its first handshake.
