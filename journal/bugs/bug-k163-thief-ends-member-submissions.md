# K163: a thief left a member without client keys for good

**Found by** the model-made test of the governance fixes.

**Symptom.** After a thief had used the 10,000 registrations, neither the recovered member nor a quorum could register a client.

**Cause.** The limit also bound a quorum.

**Fix.** It binds only the member's own registrations. Resetting the count at a recovery would have changed the replay of stored
history. Blocks that protocols 1 and 2 voted for are rebuilt with the limit.

**Tests.** `a_quorum_registers_a_client_at_the_registration_limit`, which also shows the refusal under the previous rules.

**Cost.** A changed block rule. Each further key needs a quorum, and the first ends released Rust subscriptions by member (K159).
