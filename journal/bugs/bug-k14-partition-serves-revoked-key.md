# K14: a validator that is cut off serves a revoked key

**Found by** the model-made comparison of the documented limits with the promises.

**Cause.** A validator or replica takes access rights from its own ledger, which lacks the revocation. It can serve only entries that precede
the revocation, which the key was permitted to read.

**What is fixed.** A validator that starts from an old disk no longer serves the registry, member proofs or an auditor's catch-up (K206).
A replica whose own key is refused stops serving (K221), also if it missed key rotations (K259). One that can authenticate at most f validators counts as cut off.

**Why the rest cannot be.** Take two runs in which a server hears nobody. In the first, the others have stopped, and it must serve a valid key,
because reads work without a quorum. In the second, they have revoked that key. The server receives the same messages in both, so it gives the same
answer, and one of the two promises fails. A lease only chooses the other one: after its timeout, nobody could read during an outage, and until
then the revoked key would still be served.

A refusal during the catch-up after a partition was not built. It would end the access only a little sooner, and would refuse
every reader of a lagging server.

**Test.** `test_a_partitioned_validator_refuses_a_revoked_key` is expected to fail.

[linearizable-reads.md](../linearizable-reads.md) replaces this decision.
