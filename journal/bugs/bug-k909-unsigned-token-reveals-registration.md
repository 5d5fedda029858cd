# K909: a token without a valid signature showed whether its key is registered

**Found by.** A model-made test on real processes.

**Cause.** `authenticate_token` decided the key's role before it verified the signature, and each step has its own refusal.

**Fix.** The signature comes first. Changing only the message would have left the delay, because an unknown key waits for a linearizable head.
Anybody can sign with a new key, so a token now counts as a failure for the pacing of verifications until its role is known.

**Test.** `a_token_with_a_false_signature_does_not_show_whether_its_key_is_registered`.

**Cost.** One paced verification for a token of an unknown key.
