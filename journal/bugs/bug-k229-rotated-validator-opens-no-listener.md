# K229: a rotated validator without `ledger/` opened no listener

**Found by** the model-made operations test. Until it reached a peer, it refused connections. Peers that had all moved
could therefore not bring it the validator set.

**Cause.** It started in the genesis set, which has no address for its key.

**Fix.** A start also takes the sets that `vote-log/validator-sets.json` proves.

**Test.** `test_a_rotated_validator_without_a_ledger_listens_before_it_reaches_a_peer` failed without the fix.

**Cost.** None.

**Without `vote-log/` too,** no file holds the validator's address. It now listens on `peer_listen_address`, which it ignored while no known set had its key.
`test_a_rotated_validator_with_empty_disks_is_dialed_by_peers_that_have_moved` failed without that.

**A related delay,** found by reading. A validator that refused the changes to a peer with no proven key took that exchange for complete, and paused for 8 s.
A peer proves its next key only from 500 ms after its start. Such an exchange now fails, and is repeated after 1 s.
`changes_pass_in_either_direction_and_only_to_a_key_of_the_newest_set` fails without that.

**Regression.** The model-made core test found that a deleted `ledger/validator-sets.json` was then rewritten without a finding. A start now
reports a file that lacks the set of the ledger's head. `missing_history_is_a_finding_once_the_ledger_has_a_block_of_the_next_set` failed without that.

**Without `peer_listen_address`,** it now finds its member through the stored key succession, which links a key of a known set to its own, and listens on that
key's peer address. Peers dial that address even if the member has moved since (K63). `test_a_rotated_validator_with_empty_disks_needs_no_listen_address` in
`system_tests/test_validator_bugs.py` failed without that. If the old key was lost before the rotation, nothing that the validator holds names its member, and it needs the setting.
