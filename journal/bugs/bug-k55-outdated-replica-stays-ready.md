# K55: a replica that could not apply a block stayed ready

**Found.** By the model-made operations test. A 0.1.0 replica stopped at the first damage record, answered `/readyz`
with 200, and served a revoked key.

**Cause.** The import reported a block that its rules refuse like a range at a wrong offset, and followers' requests
carried no version.

**Fix.** A follower now stops serving and names the cause if it cannot apply a certified block, or if f + 1 validators
refuse its version. Refusing a released replica would have been worse than the bug: it ignores refusals, so it would
stay ready and stale from the upgrade on. It does fail if the refused block is not the first new one of a range. So
validators never end such a replica's newest range directly before a block with a system entry. They request an empty
block, inspect it, and withhold it until the next range. They also log the replica's key. This fails if no block commits
within 1 s and the next one is the refused block, or if a faulty validator ends a range there, so the upgrade step
remains necessary.

**Test.** `a_replica_that_cannot_apply_a_certified_block_stops_serving` and
`a_range_for_an_outdated_follower_does_not_end_before_a_system_entry` each fail with their fix disabled. In the original
case the 0.1.0 replica now logs an error, answers 503 and refuses the revoked key. That case expected it to keep
following, so its check was adapted: it follows or fails visibly, and in both cases refuses the key.

No right fix passes the original check. The released replica cannot apply a governance entry that it cannot decode. Withholding damage records while it follows would let one
auditor suppress them, and recording them as another kind would hide them from `audit damage` of 0.2.0. Neither removes those that 0.2.0 has recorded.

**Cost.** While an outdated replica follows, a calm ledger gets one more empty block per range, and the replica lags by
that block. After a start it may become ready only with the next record. Its error wrongly names a disk failure.
