# K840: the retry of a recorded confidential record was "not sent"

Found by a model-made test.

**Symptom.** After the removal of a recipient, the retry failed with an encryption error instead of returning its
certificate.

**Cause.** A record was encrypted before its id was looked up.

**Fix.** If a key is missing, the client looks up the id. If that is recorded, it encrypts for its own key under the
same names. That request can never commit, and gets its outcome like any retry. A file checks only the recipients of its
unrecorded rows.

**Test.** `test_a_retry_outlasts_a_removed_recipient_and_a_pending_record_stops` in
`system_tests/test_encryption_keys.py`.

**Cost.** A registry read and a look-up for each such record.
