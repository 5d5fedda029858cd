# L15: a slow handshake no longer extends the call timeout (open)

**Found by.** A model-made comparison with the tests of release 0.3.0.

**Symptom.** At 2,500 bytes/s and a handshake of over 3 s, the read of a 60 kB entry never completes. The Python client of 0.3.0 completes it, and fails too if the handshake is fast.

**Cause.** That client added three handshakes to the timeout of 20 s. The Rust client's `CALL_TIMEOUT` is extended only by responses of 4 KiB/s or more.

**Fix.** None was tried yet.

**Test.** `test_a_slow_handshake_extends_the_call_timeout` in `system_tests/test_validator_bugs.py` is the expected failure.
At 200 and 400 bytes/s a TLS record can take over 20 s, and then the client of 0.3.0 failed too, so the test uses a higher rate.
