# K67: a validator that missed its rotation polled with a random key

**Found.** By the model-made history test: commits stopped for up to 24 s.

**Cause.** Each poll drew the old or the next key at random, and the next poll waited for the slowest peer.

**Fix.** Every silent peer is polled with both keys, and no poll waits for another.

**Test.** `test_a_poll_with_one_key_does_not_delay_that_with_the_other` in `system_tests/test_set_changes.py` fails on
bf8be8d. The gaps of the original case are now 0.3 to 0.9 s.

**Cost.** Up to three polls per silent peer and second, instead of three in all.
