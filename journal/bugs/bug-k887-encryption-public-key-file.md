# K887: `register-encryption-key` refused a public key file

**Found by.** A model-made test on real processes.

**Symptom.** Both of its errors asked for the private key.

**Cause.** `build_action` parsed only hexadecimal and PKCS#8.

**Fix.** It also parses an X25519 key as `openssl pkey -pubout` writes it.

**Test.** `test_an_encryption_key_is_registered_from_its_public_file` in `system_tests/test_command_bugs.py`, which was the expected failure.

**Cost.** None.
