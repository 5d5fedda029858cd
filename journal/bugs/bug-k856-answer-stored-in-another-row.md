# K856: after a restore, new payments got the certificates of earlier ones

**Found by.** A model-made test of the connectors.

**Symptom.** The database was restored while calls were open. New rows took the same `id`, got the open calls' certificates, and were never sent.

**Cause.** The relay identified a row by `id`. The same mistake gave a row that an operator edited during its call the certificate of its old content.

**Fix.** Both updates require a digest of the request id and of every field that was sent. The request id alone is not enough: an application can supply one UETR
for two rows, and both would get one certificate.

**Tests.** `test_an_answer_is_not_stored_in_a_row_that_a_restore_replaced` and `test_an_answer_is_not_stored_in_a_row_with_other_content` in `system_tests/test_outbox_faults.py`.

**Cost.** Two SHA-256 digests per row in the database.
