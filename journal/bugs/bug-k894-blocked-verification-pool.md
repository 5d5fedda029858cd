# K894: a small request waited for a busy verification pool

**Found by.** A model-made review of loosened tests.

**Symptom.** While the pool was blocked, a small request of another client stream did not commit. It did until 8e9e41a2.

**Cause.** That commit removed the verification on the API thread, which took 40 us per signature for up to 2 MB/s.

**Fix.** An API thread again verifies a single request of up to 16 KiB, unless its session has an earlier one in the pool. The limit is now 100 a second, so
the peak load stays in the pool. Beyond that rate a request waits as before, behind at most 4,096 signatures of batches (F4).

**Test.** `small_request_commits_while_the_verification_pool_is_blocked` was the expected failure. `small_request_does_not_overtake_a_document_of_its_stream` has its
other stream and the positions `[1, 2]` again.

**Cost.** By that figure at most 0.4% of a processor. We did not measure it.
