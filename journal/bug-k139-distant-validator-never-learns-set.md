# K139: a distant validator never learned a missed set change

**Found.** By the model-made history test. At a round trip of 450 ms, after its peers' rotations, nothing committed in
60 s.

**Cause.** A poll of a rotated peer took five round trips, and was abandoned after 2 s.

**Fix.** Since K67 no poll delays another, so that timeout is gone. The exchange of K63 needs three round trips.

**Test.** The original case passes: commits resume after 8.0 s at 450 ms, and after 4.8 s at 250 ms. CI covers the
mechanisms by the tests of K63 and K67, and the timeout by `test_a_poll_outlasts_a_slow_answer`, which fails on bf8be8d.

**Cost.** None. At 450 ms the handshakes of the poll, the follower and the links still total more than 5 s.
