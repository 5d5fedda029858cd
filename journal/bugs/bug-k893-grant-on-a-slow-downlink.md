# K893: an idle validator seemed to grant little of a slow downlink (an error of the test)

**Found by.** A model-made review of loosened tests.

**Symptom.** With a measured downlink of 30,000 bytes/s it granted 1,900. The limit was 5,000 until ba3ac66e.

**Cause.** The test never answered the verifications of its 64 restored batches, so the validator had a backlog of 10 s and granted a quarter of its rate, as F3 requires. Before that commit,
the high cost per byte of those small batches had hidden the quarter.

**Fix.** The test answers each verification. The product is unchanged.

**Test.** `idle_validator_grants_a_sixth_of_a_slow_downlink` passes with the limit of 5,000.

**Cost.** None.
