# K959: `register-encryption-key` refused a file with both halves of a key

**Found by.** A model-made test of [K887](bug-k887-encryption-public-key-file.md)'s fix, which introduced it.

**Cause.** Any file with a public block was parsed as a public key file.

**Fix.** A file whose private key comes first is a private key file again.

**Test.** `test_an_encryption_key_is_registered_from_its_public_file` in `system_tests/test_command_bugs.py` has such a file.

**Cost.** None.
