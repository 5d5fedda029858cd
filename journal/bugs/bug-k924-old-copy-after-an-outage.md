# K924: a copy for a retired encryption key was recorded after an outage

**Found by.** A model-made test of [K901](bug-l27b-k901-replaced-key-still-used.md)'s fix. A sender's link dropped packets for 13 s while a recipient replaced its key, or was removed.

**Cause.** A sender cannot recall a request: a socket, a proxy or a lane holds it.

**Fix.** A block rule of protocol 5 (G8). The registry keeps the ids of retired keys, and 10 s after a retirement the builder skips each payload with such a slot. The sender
has encrypted again by then. An id that a current key has is not retired, so a member cannot block another with a colliding key. A member can so keep an id in use, which gains it nothing: its
validator receives every skipped copy anyway. The `governance` command waits 1 s longer, for
the difference between ledger time and its clock.

**Not chosen.** No grace period: for 10 s after each replacement, the records of 0.4.0's clients would wait until they expire. A new refusal cause: those clients would leave the
validator for it, so the cause is `PREDECESSOR_MISSING`. `TCP_USER_TIMEOUT`: it ends only one trigger.

**Before the activation.** The upgrade runs release 0.4.0 on every validator until the activating seal. That binary builds the block, and no sender can recall the copy, so no code of 0.5.0 can prevent it.
Validators of 0.5.0 that were installed without an activation keep the rules of protocol 4, and so this one, until their members activate protocol 5.
`test_a_copy_that_arrives_after_a_replacement_is_not_recorded_under_protocol_4` in `system_tests/test_released_bugs.py` is the expected failure.

**Test.** `test_a_copy_that_arrives_after_a_replacement_is_not_recorded` in `system_tests/test_encryption_keys.py`, whose proxy holds the request. It fails without the fix.
`from_protocol_5_no_record_is_encrypted_for_a_key_that_was_retired_before_the_grace_period` is seeded.

**Cost.** The builder reads the first bytes of each payload once any key is retired (unmeasured). The chain state grows by 13 bytes for each retirement, in new items of
the checkpoint's list of keys. An old record's ciphertext can no longer be submitted as a payload once one of its keys is retired. A record of a 0.4.0 client that waits
across a replacement expires.
