# K894: a small request waits for a busy verification pool (open)

**Found by.** A model-made review of loosened tests.

**Symptom.** While the pool is blocked, a small request of another client stream does not commit. It did until 8e9e41a2.

**Cause.** That commit removed the verification on the API thread.

**Fix.** None was tried yet.

**Test.** `small_request_commits_while_the_verification_pool_is_blocked` is the expected failure.
