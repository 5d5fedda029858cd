# K866: an honest record in a partial archive was `undecryptable`

Found by a model-made test.

**Symptom.** A reader of an archive that starts after the signer's registration was told that the sender is faulty.

**Cause.** The signer's member is part of the ciphertext's context. Its absence was reported before the slots were
searched, and as a faulty sender.

**Fix.** A reader without a slot gets `encrypted`, and a recipient `unattributed`.

**Test.** `test_an_archive_without_a_registration_blames_no_sender` in `system_tests/test_encryption_keys.py`.

**Cost.** The recipient still needs a validator, or an archive with the registration, for the plaintext.

**Not chosen.** Trying every member would decrypt a copy of another member's ciphertext as the signer's own.
