# K264: certificate repair accepted a source with the same gap

**Found by.** The model-made test of the storage fixes.

**Symptom.** Two of four validators lost their stored certificates and started together. In 4 of 9 runs a gap remained,
although two peers were intact. No entry was lost.

**Cause.** The repair took the first witness's offer, however few certificates it had. `replace_heads` then marks the
unfilled records as erased, so no later check fetches them. A source with more certificates per byte left a gap too, because its
first ranges used up the missing records.

**Fix.** The validator measures an offer against its own block offsets. If it skips two due certificates, all peers are asked, until one
skips fewer, all have answered, or f + 1 have and the rest are overdue. Block repairs do the same. A range takes only its share of the missing records.

**Tests.** `a_repair_takes_the_certificates_of_an_intact_source` and `a_source_with_more_certificates_fills_the_whole_gap`.

**Cost.** Such a repair downloads one range header from every peer.
