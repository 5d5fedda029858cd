# K900: an auditor's `get --request-id` fails for a rejection

**Found by.** A model-made test on real processes.

**Symptom.** It exits with 1 and no certificate, where other keys get 5 and the certificate.

**Cause.** `get_by_request_id` maps `StreamRejected` for only one of its two look-ups.

**Fix.** `find_entries` returns a rejection like a record, for the keys of auditors and for governance keys.

**Test.** `test_an_auditor_gets_the_certificate_of_a_rejection` in `system_tests/test_command_bugs.py`, and
`test_get_with_another_key_than_a_clients_prints_a_rejection` in `system_tests/test_rejections.py`. They fail without the fix.
