# K1003: a failover uploaded all waiting documents again

**Found by.** A model-made test on real processes. It is a remainder of [K852](bug-k852-resends-starve-client.md).

**Symptom.** With 400 documents behind a missing record, each failover put 40 to 88 MB ahead of an independent record.

**Cause.** The failure of a validator requeued its deferred requests too, outside the window of the resends.

**Fix.** A deferred request of at least 16 KiB stays deferred. Doing so for smaller ones too failed `client_leaves_a_validator_that_falsely_claims_missing_predecessors`, so those are still resent at once.

**Test.** `a_failover_does_not_upload_the_waiting_documents_ahead_of_an_independent_request` in `flow/tests/rules/waiting_requests.rs`.

**Cost.** Documents that a validator has refused falsely reach the next one through that window. Unmeasured.
