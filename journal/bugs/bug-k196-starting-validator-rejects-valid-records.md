# K196: a starting validator rejected valid records

**Found by.** The model-made history check.

**Symptom.** During its download, a rebuilt validator answered UNAUTHORIZED, with no retry hint, to records that it
committed later.

It also answered UNAUTHENTICATED to the tokens of those keys, and so did a lagging or cut-off validator or replica.

**Cause.** Authentication and admission judged keys by the server's own registry, however old that was.

**Fix.** A starting validator refuses every well-formed request as NOT_READY. For tokens and authors alike, the refusal of a key
is final only if the key is revoked, which is permanent, or if the server is current: it has started, hears a quorum, and at most f
validators report a higher height. Otherwise the answer is UNAVAILABLE or NOT_READY, with a retry hint.

A server cannot know of a block before any message about it arrives. So a key can still be refused for one heartbeat or poll after its
registration, or until a new partition is detected.

**Tests.** `starting_validator_rejects_no_request_of_an_unknown_key`, `only_a_current_validator_refuses_an_unknown_key_finally`,
`only_a_current_replica_refuses_an_unknown_key_finally` and, with processes,
`test_only_a_server_that_hears_a_quorum_refuses_an_unknown_key_finally`.

**Cost.** Without a quorum, a wrong key gets a retryable error that names it, instead of a final one.

[linearizable-reads.md](../linearizable-reads.md) replaces this decision.
