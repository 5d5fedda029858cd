# K299: a replica of 0.2.0 stopped at a shared certificate gap, and stayed ready

**Found by.** The model-made storage test. It is a regression of K247's fix.

**Symptom.** All validators had lost the certificates of 145 MB. The replica never caught up, and served a revoked key.

**Cause.** Validators cut every range within a long gap, and that release silently discards a range that ends at no certificate.

**Fix.** A follower without a protocol version gets the whole gap as one range, as it did from its own release.

**Test.** `an_outdated_follower_gets_a_gap_as_one_range`.

**Cost.** Such a follower holds the gap in memory. As with validators of 0.2.0, it cannot pass one of over 1 GiB or 12 MiB of block headers.
