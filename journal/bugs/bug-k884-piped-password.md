# K884: a correct password from a pipe was called wrong

**Found by.** A model-made test on real processes.

**Symptom.** It happened if a command opened two encrypted keys, and for a CRLF file that OpenSSL had used.

**Cause.** The file was read once per key, and a drained pipe gave an empty password. OpenSSL keeps the CR of a line.

**Fix.** A process reads the file once, and tries the line without its CR and byte-order mark, and then with them.

**Test.** `test_a_piped_password_opens_two_keys` in `system_tests/test_command_bugs.py`, which was the expected failure, and
`test_a_password_file_with_crlf_opens_the_key_that_openssl_made_with_it`.

**Cost.** The password stays in the process's memory, as its key does.
