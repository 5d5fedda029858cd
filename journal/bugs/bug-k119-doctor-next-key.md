# K119: `doctor` passed an unusable `next-validator.key`

**Found by.** The model-made operations test.

**Symptom.** A next key with mode 0644 was called valid, and ignored at the seal.

**Cause.** The error became a log line that `doctor` does not print.

**Fix.** The configuration check reads that key, and fails with its error.

**Test.** `test_doctor_finds_a_deleted_vote_log_and_an_exposed_next_key`.

**Cost.** None.
