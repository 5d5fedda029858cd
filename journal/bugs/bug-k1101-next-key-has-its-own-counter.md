# K1101: a copy from before a rotation to a linked key passed the run counter

**Found by** a model-made test on real processes. No fork was run.

**Symptom.** A validator was stopped during its rotation, and copied with a linked `next-validator.key`. The original then voted with the new key. The copy started too,
and entered the new set with that key and none of its votes. Only its peers made it rejoin. It needs the retired key, which stays without a `ledger-id`.

**Cause.** A counter belongs to a key's file, and a start read only that of `validator.key`, which no vote after the rotation advances.

**Fix.** A start requires the greater token of the two keys' counters.

**Test.** `test_a_copy_with_a_linked_next_key_is_refused_after_the_rotation`, which fails without the fix.

**Limit.** A link that is created while the copy runs is read only at its next start.
