# K923: a receipt of a retired set convicted its honest signer

**Found by.** A model-made review during the fix of [K896](bug-k896-false-accusation.md).

**Cause.** A block took an unknown validator set for proof of a forged head if its hash equaled that of the served head. The accuser chooses the omitted entry, and can copy that hash from a true head of a retired set.

**Fix.** The served head itself must fail to verify. The API and the evidence pool apply that at once, and blocks from protocol 5 on, because those of protocol 4 must equal the blocks of release 0.4.0.

**Test.** `forged_omission_under_a_retired_sets_hash_convicts_nobody`, whose last assertion shows what remains until the activation.

**Cost.** One more verification of a head for such evidence.
