# K740: a colliding key id made a rival's records undecryptable

Found by a model-made test.

**Symptom.** A member registered a key with the 4-byte id of a rival's. The rival read an honest record for both as
`undecryptable`.

**Cause.** A reader tried only the first slot with its id.

**Fix.** It tries every such slot, which also opens the existing records.

**Test.** `a_recipient_decrypts_although_other_slots_have_its_key_id` in `crates/client/src/encryption/tests.rs`.

**Cost.** A faulty sender can make a reader compute 255 key agreements for a record of 21 KB. A reader that is no
recipient, and whose id a recipient's key has, still gets `undecryptable` instead of `encrypted`: the format does not
distinguish that from a wrong slot.

**Not chosen.** Refusing a colliding registration would not open the existing records.
