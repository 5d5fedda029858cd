# K884: a correct password from a pipe is called wrong (open)

**Found by.** A model-made test on real processes.

**Symptom.** It happens if a command opens two encrypted keys, and for a CRLF file that OpenSSL has used.

**Cause.** `read_password` reads the file once per key, and takes a drained pipe for an empty password.

**Fix.** None was tried yet.

**Test.** `test_a_piped_password_opens_two_keys` in `system_tests/test_command_bugs.py` is the expected failure.
