# K900: an auditor's `get --request-id` fails for a rejection (open)

**Found by.** A model-made test on real processes.

**Symptom.** It exits with 1 and no certificate, where other keys get 5 and the certificate.

**Cause.** `get_by_request_id` maps `StreamRejected` for only one of its two look-ups.

**Fix.** None was tried yet.

**Test.** `test_an_auditor_gets_the_certificate_of_a_rejection` in `system_tests/test_command_bugs.py` is the expected failure.
