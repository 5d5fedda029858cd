# K883: an error printed the PIN of a PKCS#11 URI

Found by a model-made test.

**Symptom.** A URI with `pin-value` as the value of an argument that takes only a file appeared in the error.

**Cause.** It was taken for a path, and quoted. The argument parser quoted an unexpected value too.

**Fix.** `cli/src/arguments.rs` refuses a URI for every argument of the type of a path, and replaces each parser error
that quotes one. `read_key_pem` and the Python SDK's key readers refuse one too.

**Test.** `test_no_error_prints_the_pin_of_a_misplaced_uri` in `system_tests/test_encryption_keys.py`.

**Cost.** A file whose name starts with `pkcs11:` needs `./`.
