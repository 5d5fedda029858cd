# K221: the replica of a suspended auditor served revoked keys

**Found by** the model-made operations test.

**Symptom.** After `suspend-auditor` or `remove-auditor`, the replica stayed ready, logged nothing, and served keys that were revoked later.

**Cause.** It cannot read the block that suspends it, and its polls ignored every refusal of the token.

**Fix.** Once f + 1 validators refuse its token, it logs that, fails `/readyz` and serves no reads. After a reinstatement it first reaches
a new linearizable head, as after a start.

**Test.** `test_a_replica_serves_nothing_while_its_auditor_is_suspended` fails without the fix.

**Cost.** A replica whose clock is so wrong that its tokens are refused stops serving too.
