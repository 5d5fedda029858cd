# K229: a rotated validator without `ledger/` opened no listener

**Found by** the model-made operations test. Until it reached a peer, it refused connections. Peers that had all moved
could therefore not bring it the validator set.

**Cause.** It started in the genesis set, which has no address for its key.

**Fix.** A start also takes the sets that `vote-log/validator-sets.json` proves.

**Test.** `test_a_rotated_validator_without_a_ledger_listens_before_it_reaches_a_peer` failed without the fix.

**Cost.** None. Without `vote-log/` too, such a validator still needs a peer's `validator-sets.json` in `ledger/`.

**Regression.** The model-made core test found that a deleted `ledger/validator-sets.json` was then rewritten without a finding. A start now
reports a file that lacks the set of the ledger's head. `missing_history_is_a_finding_once_the_ledger_has_a_block_of_the_next_set` failed without that.
