# L15: a slow handshake no longer extended the call timeout

**Found by.** A model-made comparison with the tests of release 0.3.0.

**Symptom.** At 2,500 bytes/s and a handshake of over 3 s, the read of a 60 kB entry never completed. The Python client of 0.3.0 completes it, and fails too if the handshake is fast.

**Cause.** That client added three handshakes to the timeout of 20 s. The Rust client's `CALL_TIMEOUT` was extended only by responses of 4 KiB/s or more.

**Fix.** A call's timeout again includes three handshakes, each of at most 20 s. It ignores those of the f slowest servers, unless no other is measured.

**Failed attempt (K978).** The server's own handshake counted, so a silent validator that delayed it by 3 s made a read exceed its timeout of 30 s.

**Test.** `test_a_slow_handshake_extends_the_call_timeout` in `system_tests/test_validator_bugs.py`, and for K978 `a_server_that_delays_its_handshake_does_not_extend_its_call_timeout`.

**Cost.** A server that delays its handshake can hold a call for 80 s instead of 20 while the client has measured no other. A link below 4 KiB/s with a fast handshake still carries no large response, as in 0.3.0.
