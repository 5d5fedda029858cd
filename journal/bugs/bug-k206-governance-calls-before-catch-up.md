# K206: a starting validator served the registry of its old disk

**Found by** the model-made comparison of the documented limits with the promises.

**Symptom.** Before its catch-up, a validator answered `GetRegistry` and `GetMemberProof` from its old ledger, and served blocks to
any auditor that this ledger named.

**Cause.** The whole `Governance` service was exempt from the check of the phase, because peers need two of its calls in order to start.

**Fix.** Only `GetSetChanges`, whose answers prove themselves, and the catch-up of other validators are exempt. The HTTP routes
share the handlers.

**Test.** `a_starting_validator_serves_set_changes_but_no_registry`.

**Cost.** A replica cannot download from a starting validator.
