# K307: a second rotation with a mounted key broke `key-succession`

**Found by** the model-made client test, as a lead.

**Symptom.** `validator.key` was still a mount with the first key when the operator replaced `next-validator.key` again, against the manual's advice.
The first key then signed both the second and the third. No chain led to the third, so a replica that had missed the rotation would ignore this validator's refusal (K259).

**Cause.** The signer was always the key in `validator.key`, and verifiers follow only the first signature of a key.

**Fix.** The process keeps the last rotated key in memory, and signs with it. A later start adds nothing if the chain already leads to the current key.
If the second key is lost, the first key's new signature replaces its old one.

**Tests.** `test_each_key_signs_its_successor_while_the_first_stays_mounted` fails without the fix.
`a_key_that_signs_a_second_successor_leads_to_that_successor` covers the lost key.

**Cost.** None. After a restart between the overwrite and the seal, the second key no longer exists, so a replica that knows only that key cannot authenticate the refusal.
