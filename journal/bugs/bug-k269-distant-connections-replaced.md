# K269: distant readers replaced working connections at every quorum read

**Found by** the model-made client test.

**Symptom.** At a round trip of 4 s, `governance list` took 30 s and `checkpoint get` 43 s, so both timed out.

**Cause.** Both SDKs took a connection that was silent for `response_timeout` (1.2 s) for a dead one, cancelled its call and reconnected.
At a longer round trip that is every connection.

**Fix.** The silence must also last as long as the last handshake with that address, which is two round trips. The two commands now take 21 s and 25 s.

**Test.** `test_a_round_trip_above_the_response_timeout_does_not_replace_connections` fails without the fix, for both SDKs.

**Cost.** After a slow handshake, a dead connection to that address is replaced later, at the latest by the keep-alive after 20 s.
