# K42: a recorded revocation was reported as refused

**Found by** the model-made governance test.

**Symptom.** A client key submitted its own revocation. The entry was recorded, and the command failed with "refused the
access token". A `replace-key` whose reply was lost did the same.

**Cause.** The validator closed a revoked client key's connection before the reply left, and the command presented the refusal
of the retry as the entry's outcome.

**Fix.** A client key's connection gets the same second as a governance key's. Reads still end at the revoking block, because
each response checks the role. If the reply is lost anyway, the command says that the outcome is unknown, as it now does for
every error that proves nothing.

**Tests.** `test_a_client_key_submits_its_own_revocation` and `test_a_key_replacement_whose_reply_is_lost_has_an_unknown_outcome`
fail on bf8be8d. `client_key_that_submits_its_own_revocation_gets_the_certificate` covers the SDK.

**Cost.** A revoked client's idle connection closes one second later. A refused token ends a governance submission after 2 s.
