# K243: submissions never connected at a round trip over 2 s

**Found by.** The model-made test of the server's fixes.

**Symptom.** At 2.4 s `submit` timed out and `audit compare` failed. At 4 s the Python SDK failed too.

**Cause.** The long attempt of K140 belonged to one connection object, which these callers drop after a failure, and it advanced only during
dials to the same validator. Python had a fixed timeout of 5 s.

**Fix.** In both SDKs the dialer belongs to the client, and its long attempt is a task. The measured duration of a handshake raises the timeouts of later dials
and of set discovery. An address without a measurement gets the shortest one, so a faulty validator cannot raise it once an honest one has answered.
A first version discarded the long attempt's connection, and `governance list` took 32 s. In Rust a waiting dial now takes it over, and it takes 18 s.

**Test.** `callers_that_keep_no_connection_reach_a_distant_validator`, the tests in `crates/client/src/dialer.rs`, and
`test_a_submission_commits_although_each_handshake_outlasts_the_first_timeout`, which failed before for Python. The original case passes at 2.4 s and 4 s.

**Cost.** A further socket for up to 56 s to each silent validator. Python's call timeout of 20 s includes the handshakes.
