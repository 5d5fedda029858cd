# K289: Python submissions stalled during consecutive set changes

**Found by.** The model-made history test, as stalls of 5.4 to 6.3 s (K252), which we repeated with 60 key rotations of four validators, about one per second.

**Symptom.** Five of six Python clients waited 13 to 20 s for one record, in each of two runs, while commands committed in every set.

**Cause.** Every API restarts at a set change, so each change counted as failures of all validators. The SDK kept them, and its delay between attempts grew to 1 s, in step with
the restarts. The Rust SDK already forgot them.

**Fix.** A verified set change clears the delay, the avoided validators and the extended timeouts, and unsent requests go out at once. The longest wait of one such run was 2.0 s.

**Test.** `test_a_set_change_ends_the_backoff_of_a_submission`, which does not finish without the fix.

**Cost.** None.
