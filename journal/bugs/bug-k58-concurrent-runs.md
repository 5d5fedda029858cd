# K58: two concurrent runs both counted every row as new

**Found by.** The model-made command test.

**Symptom.** Two runs of one file of 8,000 rows each reported 8,000 new rows. The ledger had 8,000.

**Cause.** "New" meant "above the head at the start of the run".

**Fix.** Both runs signed identical bytes. Each run now mixes entropy into the secret prefix from which Ed25519 derives its nonces, through `ed25519-dalek`, and a row
is new only if its certificate has one of that run's signatures. The nonce is still a hash of a secret and the message, so weak entropy can cause a wrong count, but reveals no key.

The first fix removed `new_count` and `is_new` instead. That broke programs which follow the manual of 0.2.0, and the original script. A nonce in the envelope would
take bits from the file's label, which 0.2.0 compares.

**Test.** `test_each_row_is_new_in_exactly_one_of_several_concurrent_runs` in `system_tests/test_input.py`, which fails with bf8be8d. It replaces the test that both fields are absent.

**Cost.** One more dependency, and 16 bytes of memory for each signature that is not recorded.
