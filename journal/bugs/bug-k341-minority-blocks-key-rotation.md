# K341: in a grown consortium, f members could block every key rotation

**Found by.** The model-made test of K329's fix. It is a regression of that fix, and was in no release.

**Symptom.** Four founders had admitted six members. Three of the ten copied the key of each proposed rotation or addition into an `add-validator` of their own, which reserved it.

**Cause.** Three approvals are a quorum of the founders' set, and the governance key of an addition needs no proof of possession.

**Fix.** The earlier set's quorum reserves only keys with a proof of possession. Other keys need the lowest quorum of the current set, as before K329.

**Test.** `a_minority_reserves_no_key_without_a_proof_of_possession` fails without the fix.

**Cost.** One case of K329 is open again.
