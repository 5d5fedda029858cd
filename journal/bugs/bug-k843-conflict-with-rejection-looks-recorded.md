# K843: a conflict with a rejection is called "already recorded"

**Found by** a model-made test of release 0.4.0.

**Symptom.** A rejected key with a changed payload gets 409 `conflict`, for which the manual says to store the certificate.

**Cause.** `Error::Conflict` and the gateway do not tell a rejection from a record.

**Fix.** The gateway answers 409 `conflict_with_rejection`, and the errors of both SDKs say that the id was rejected. The manual advises a new id for
that case.

**Test.** `test_the_gateway_tells_a_conflict_with_a_rejection_from_one_with_a_record` in `system_tests/test_rejections.py`. It fails without the fix.
