# K887: `register-encryption-key` refuses a public key file (open)

**Found by.** A model-made test on real processes.

**Symptom.** Both of its errors ask for the private key.

**Cause.** `build_action` parses only hexadecimal and PKCS#8.

**Fix.** None was tried yet.

**Test.** `test_an_encryption_key_is_registered_from_its_public_file` in `system_tests/test_command_bugs.py` is the expected failure.
