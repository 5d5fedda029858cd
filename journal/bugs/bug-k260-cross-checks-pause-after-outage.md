# K260: `audit follow` made no cross-check for minutes after an outage

**Found by** the model-made client test. After an outage of 85 s, a liar was found 82 s late. It is a regression of the fix of K251.

**Cause.** The pacing took the timeouts of an outage for a slow link.

**Fix.** Our first fix ignored only rounds that received no byte, and missed an outage that leaves a minority reachable. The pacing now uses only
the cross-checks that received bytes, and never the f longest of those. So neither silent nor faulty validators extend the interval.

**Test.** `timeouts_extend_the_interval_on_a_slow_link_but_not_in_an_outage`, and `test_follow_keeps_cross_checking_a_reachable_minority`, which
fails with only the first fix.

**Cost.** On a link so slow that at most f validators deliver a frame in 5 s, the interval stays as it is.
