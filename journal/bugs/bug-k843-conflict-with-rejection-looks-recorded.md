# K843: a conflict with a rejection is called "already recorded" (open)

**Found by** a model-made test of release 0.4.0.

**Symptom.** A rejected key with a changed payload gets 409 `conflict`, for which the manual says to store the certificate.

**Cause.** `Error::Conflict` and the gateway do not tell a rejection from a record.

**Fix.** None yet.

**Test.** `test_the_gateway_tells_a_conflict_with_a_rejection_from_one_with_a_record` in `system_tests/test_rejections.py`. It is an expected failure.
