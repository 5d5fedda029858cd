# K14: a validator that is cut off serves a revoked key (open)

**Found by** the model-made comparison of the documented limits with the promises.

**Cause.** A validator or replica takes access rights from its own ledger, which lacks the revocation. It can serve only entries that precede
the revocation, which the key was permitted to read.

**What can be fixed.** A server that hears no quorum cannot tell whether the others have stopped or have revoked a key. It could refuse all reads
after some time without a quorum. Then nobody could read during an outage, and the key would still be served until that timeout. Closing that
too needs a quorum for every read. We changed nothing.

**Test.** `test_a_partitioned_validator_refuses_a_revoked_key` is expected to fail.
