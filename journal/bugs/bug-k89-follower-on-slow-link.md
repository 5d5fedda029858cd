# K89: followers made no progress on a slow link

**Found by.** The model-made tests of the clients and of the commands.

**Symptom.** At 3 Mbit/s a Rust subscriber had no entry after 60 s and 22.5 MB.

**Cause.** Only a complete range of 1 MiB counted as progress. After 2 s the follower dropped the partial range, and
started it again at another validator.

**Fix.** A follower of either SDK opens a second stream, and leaves its source only if that delivers first. It counts
bytes as in K88. Every 10 s it also compares a source that keeps sending. The subscriber then received its 3 MB with 3.6
MB of traffic.

**Test.** `test_reads_keep_what_has_arrived_over_a_slow_link` in `clients/python/tests/test_reads.py`.
`test_a_validator_that_sends_slowly_is_left` guards the opposite case, which passed before too.

**Cost.** A busy follower makes one head query per 10 s.
