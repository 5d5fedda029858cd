# K259: a suspended auditor's replica that had missed key rotations kept serving

**Found by** the model-made client test. The replica was paused during its suspension and three rotations. It stayed ready, and served a revoked key.

**Cause.** Its polls failed at the pinned TLS keys, and so met no refusal (K221). With its refused token it cannot learn the new keys.

**Fix.** After such a poll it asks the address for the set without a pin, and counts a refusal of that call.

**Test.** `test_a_replica_that_missed_key_rotations_detects_its_suspension` fails without the fix.

**Cost.** That refusal is not authenticated. Whoever answers at f + 1 validators' addresses can stop a replica's reads until the validators answer again.
