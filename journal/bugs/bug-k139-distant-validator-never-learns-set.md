# K139: a distant validator never learned a missed set change

**Found.** By the model-made history test. At a round trip of 450 ms, after its peers' rotations, nothing committed in
60 s.

**Cause.** A poll of a rotated peer took five round trips, and was abandoned after 2 s.

**Fix.** Since K67 no poll delays another, so that timeout is gone. The exchange of K63 needs three round trips.

**Test.** The original case passes: commits resume after 8.0 s at 450 ms, and after 4.8 s at 250 ms. CI covers the
mechanisms by the tests of K63 and K67, and the timeout by `test_a_poll_outlasts_a_slow_answer`, which fails on bf8be8d.

**Cost.** None.

**Open.** At 450 ms it votes 5.5 s after its start. That is 11 sequential round trips: three for the exchange, four for the follower's download, three for the
links and one for the start-up query. We tried an exchange without the initial 500 ms, and a download without the first height poll. It then voted after
5.3, 5.4 and 5.6 s, against 5.5 and 5.6, so we removed both. We assume that peers' own polls had covered the first, and that TCP's slow start took back the
second. Fewer round trips need one connection that survives both replacements of the instance.
We later measured what that could gain. In the test's setup at 450 ms, the first commit follows a plain restart by 3.1 to 5.0 s, and one after a missed
rotation by 6.7 to 7.8 s (four runs each, on a saturated machine). So learning the set and downloading its seal would have to take about two round trips,
instead of seven. That needs links that open across different sets and unknown keys, which we did not build.
`test_commits_resume_within_5_s_of_the_start_of_a_distant_validator` is expected to fail.

It now needs 7.5 to 9 round trips, so its case at 450 ms passes. At 600 ms the result lay on both sides of 5 s, and a non-strict expected failure accepted both, which tested
nothing. That case is now a strict expected failure at 800 ms, where 7.5 round trips take 6 s. **The bug is still open, also at 600 ms.**

## The round trips, traced

A model-made trace at 800 ms counted 8.5: 2.5 for TCP, TLS and the hello, 1 for the set and its seal, 1 for the start-up query in the new set, 0.4 until the client's retry,
3 from the batch to the commit, and 0.5 for the reply. The leader was down, but validators gave up its term only once a quorum had announced the batch.

**Fix.** A validator that holds an uncommitted batch now gives up the term of a stalled leader at once, which saves half a round trip.
`term_of_a_stalled_leader_ends_while_the_first_batch_is_announced` fails without that. It has no known cost.

**What remains.** Even with the query in the handshake and no retry, 6.5 round trips are left, or 5.2 s at 800 ms: 2.5 to connect, 1 for the seal, 2.5 to commit and 0.5 for the reply.
Only a transport with no handshake could pass the expected failure. Its round trip is over twice the longest between continents.
