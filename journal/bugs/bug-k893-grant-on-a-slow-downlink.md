# K893: an idle validator grants little of a slow downlink (open)

**Found by.** A model-made review of loosened tests.

**Symptom.** With a measured downlink of 30,000 bytes/s it grants 1,900. The limit was 5,000 until ba3ac66e.

**Cause.** That commit changed the cost per byte of an idle ledger in `Grants::set_link_rates`. The rest is not traced.

**Fix.** None was tried yet.

**Test.** `idle_validator_grants_a_sixth_of_a_slow_downlink` is the expected failure.
