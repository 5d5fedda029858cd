# Storage quotas (K15)

**Problem.** One client key could fill every validator's disk, which stops all members.

**Decision.** A token bucket per member in the chain state (R7). Admission refuses at an empty bucket too, so that skipped requests do not fill the lanes.

**Where charging starts.** A validator that loads a checkpoint of 0.3.0 and one that replays the blocks must agree, so released blocks must be free, and a block must
show its release.

| Option | Result |
|---|---|
| The first seal of a new version | A ledger that stays in BFT mode would have no quota |
| A flag in the block's inputs | It changes the stored layout, and voters must enforce it |
| A fixed date | A cluster can run 0.3.0 past any date |
| **A new tag of `inputs_digest`** | No layout changes, and verifiers never computed that digest. The builder uses the old tag only with the old rules, so only for a block that an honest validator has voted for |

**An empty bucket, and not a sufficient one.** An entry is admitted while any token is left. A large record then cannot starve behind small ones, and the charge can
include a stream's outcome, which is known only after the check. A member overdraws by at most one entry.

**Refills** are differences of `floor(rate × time)`. Rounding each interval would refill nothing below one byte per block.
The first version applied a lowered rate back to the last charge, which emptied an idle member's bucket (K596, found by a model-made test).

**Governance** has a fixed bucket of its own, so an exhausted member can still revoke the key that exhausted it.
Rejoins have a third. The plan exempted all system entries, but a model-made review found that nothing else bounds these.
