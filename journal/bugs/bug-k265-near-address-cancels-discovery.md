# K265: a near address kept a distant client from learning the set

**Found by.** The model-made test of the last client and storage fixes.

**Symptom.** The near validator is down, and the others have rotated their keys at a round trip of 900 ms. Existing
readers received nothing. If a listener without TLS answered at the near address, new commands failed too, which K258's fix
caused.

**Cause.** The discovery timeout followed the fastest handshake over all addresses, and cancelled every query.

**Fix.** In both SDKs that timeout only ends the read's wait. One query per validator continues, and the client adopts its result,
so no estimate of the round trip can prevent that. The wait, and the timeouts of evidence submissions, follow the longest handshake apart from f.

**Test.** `a_set_query_outlives_the_timeout_of_its_discovery` in each SDK, and `neither_one_near_nor_one_slow_server_decides_the_timeout_of_a_discovery`.
All fail without the fix. In the original cases all calls now succeed within 19 s.

**Cost.** A dropped Rust client can keep one connection per validator until that query ends.
