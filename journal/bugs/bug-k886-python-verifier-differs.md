# K886: the Python verifier lacked options of `kiravale verify`

**Found by.** A model-made test on real processes.

**Symptom.** It refused a valid disclosure with status 1, and had no `--encryption-key`, `--attachment` or `--compact`.

**Cause.** `__main__.py` predated those features.

**Fix.** It has them, in pure Python like the rest of the verifier (`_decryption.py`, `_attachment.py`).

**Test.** `test_both_verifiers_have_the_same_options` in `system_tests/test_command_bugs.py`, which was the expected failure.
`test_both_verifiers_treat_confidential_records_alike` compares the status, the output and the written file in 90 cases.
One difference remains: `cryptography` cannot open a key that is encrypted with an empty password.

**Cost.** None known.
