# K229: a rotated validator without `ledger/` opened no listener

**Found by** the model-made operations test. Until it reached a peer, it refused connections. Peers that had all moved
could therefore not bring it the validator set.

**Cause.** It started in the genesis set, which has no address for its key.

**Fix.** A start also takes the sets that `vote-log/validator-sets.json` proves.

**Test.** `test_a_rotated_validator_without_a_ledger_listens_before_it_reaches_a_peer` failed without the fix.

**Cost.** None. Without `vote-log/` too, such a validator still needs a peer's `validator-sets.json` in `ledger/`.
