# K299: a replica of 0.2.0 stopped at a shared certificate gap, and stayed ready

**Found by.** The model-made storage test. It is a regression of K247's fix.

**Symptom.** All validators had lost the certificates of 145 MB. The replica never caught up, and served a revoked key.

**Cause.** Validators cut every range within a long gap, and that release silently discards a range that ends at no certificate.

**Fix.** A follower without a protocol version gets the whole gap as one range, as it did from its own release.

**Test.** `an_outdated_follower_gets_a_gap_as_one_range`.
We later undid the fix, and the test failed: the range has a tail.

**Cost.** Such a follower holds the gap in memory. As with validators of 0.2.0, it cannot pass one of over 1 GiB or 12 MiB of block headers.

**Open.** That release refuses a longer range, and its replica is ready in any case in which it has no block to apply, so we found no fix in the validators.
`an_outdated_follower_passes_a_gap_that_exceeds_the_limits_of_a_range` is expected to fail. It sends that release's requests to a validator's responder, and passes the
same ledger before its certificates are erased. Its 80,000 empty blocks exceed the limit of the headers, which spares CI a file of 1 GiB. It runs no binary of 0.2.0.
