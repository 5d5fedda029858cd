# K159: a released subscriber silently missed records

**Found by** the model-made test of the governance fixes.

**Symptom.** After an offline `replace-key`, or a quorum's recovery of a governance key, bf8be8d's `subscribe --member`
omitted the records of the clients that the new key registered.

**Cause.** The released Rust SDK replays the registry and skips a replacement with the proof of K24. The offline command also
chose that proof for a member's own key whenever the genesis file did not name the signer.

**Fix.** An offline file holds the entry with each proof, and `submit`, which can prove the signer's member, uses the client proof
wherever it is valid. Released readers follow that. For the other cases the registry records that it has executed an action which
the earlier rules refuse, and validators and replicas then refuse such an SDK's subscriptions by member, open ones included, where they could miss a record (K194).
The status is `UNAUTHENTICATED`, because the released follower retries every other one silently. It is recognized by the absence of
`user-agent`, which gRPC libraries and the Rust SDK now send, and of the header that the Python SDK sends with every call.

Letting released readers follow a recovery needs a proof that also registers a client key, which is K24, or two quorum decisions, the
first of which only disables the thief. Neither would cover the registration limit.

**Tests.** `test_an_offline_replacement_has_a_governance_proof_only_as_a_proposal` and
`only_a_subscriber_with_earlier_rules_is_refused_after_an_entry_that_it_skips`.

**What cannot be fixed.** A released reader that asks a faulty validator, or reads an archive, runs no code of this release. It receives
only certified entries, and skips one by its own rules. Only never recording such an entry would help it, and that would undo K24's fix.

**Cost.** One such action, which a member can also execute alone, ends the released Rust subscriptions to that member. A faulty validator
can omit the refusal, and a released command that reads an archive gets none. A signed `replace-key` file is now a JSON array.
