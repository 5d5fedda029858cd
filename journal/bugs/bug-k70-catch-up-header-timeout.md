# K70: a validator on a slow link never received a range header

**Found.** By the model-made core and storage tests: at 8 Mbit/s it received 96 MB for a gap of 8.4 MB, and imported
nothing.

**Cause.** A header of over 2 MiB was abandoned after 2 s, and only chunks could raise that timeout.

**Fix.** An overdue request is repeated at another source while the first stays pending. The delay is a multiple of a
latency that f + 1 sources have reached, counting pending requests. So a slow local link ends the repetitions, and f
sources cannot raise the delay. Repair uses the same rule. The unit test of the old doubling rule is replaced by
`only_a_weak_quorum_of_slow_sources_raises_the_hedge_delay`.

**Test.** `test_a_validator_catches_up_although_each_range_header_is_overdue` in `system_tests/test_slow_catch_up.py`
fails on bf8be8d. The original case now takes 13 s and 12.1 MB.

**Cost.** Up to f + 1 copies of the first header cross a very slow link, which can exceed twice a small gap
with 31 validators ([measurements](bug-k9-catch-up-under-load.md#measurements)).
