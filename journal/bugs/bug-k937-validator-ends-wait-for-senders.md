# K937: one validator could end the wait for senders

**Found by.** A model-made review of [K901](bug-l27b-k901-replaced-key-still-used.md)'s fix.

**Symptom.** The last approval that retires an encryption key returned at once, while senders still used the key.

**Cause.** `wait_for_senders` believed one validator that the proposal was still open.

**Fix.** It needs f + 1 validators for that, and otherwise waits.

**Test.** `test_one_validator_cannot_end_the_wait_for_senders` in `system_tests/test_encryption_keys.py`.

**Cost.** One read from all validators instead of one.
