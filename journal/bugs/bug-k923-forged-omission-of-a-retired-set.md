# K923: a receipt of a retired set convicted its honest signer

**Found by.** A model-made review during the fix of [K896](bug-k896-false-accusation.md).

**Cause.** A block took an unknown validator set for proof of a forged head if its hash equaled that of the served head. The accuser chooses the omitted entry, and can copy that hash from a true head of a retired set.

**Fix.** The served head itself must fail to verify. The API, the evidence pool and the builder apply that at once. A first fix kept the old rule in every block of protocol 4. That is needless: validators of 0.5.0
link only to one another, and every reader applies a block with fewer entries. Only a block that is certified already is rebuilt by the old rule.

**Test.** `forged_omission_under_a_retired_sets_hash_convicts_nobody` and `forged_omission_is_recorded_only_in_a_block_that_release_0_4_0_has_certified`.

**No fix exists for validators that run 0.4.0.** Their binary admits the evidence, builds the block and sets the flag, and the accuser needs only that release's API. No code of 0.5.0 takes part, and it must accept the block once that is certified,
as the second test shows. The next seal clears the flag. No test runs the forgery against the released binary.

**Cost.** One more verification of a head for such evidence.
