# K24: the thief of a governance key blocked its recovery

**Found by** the model-made governance test.

**Symptom.** The thief copied the public key and the proof from the open `replace-key` proposal, and registered them as a
client key. The last approval was then rejected, in every attempt.

**Cause.** A proof of possession signed only the member's name, so it served for both roles.

**Fix.** A governance key's proof has its own domain tag (`prove-key --role governance`), which `register-client` does not
accept. A replacement with the old tag is skipped if it would open a proposal. For a member's own replacement the command
keeps the old tag: it takes effect at once, a thief who could act before it could as well replace the key, and released readers
and signed files keep working.

`prove-key` defaults to the client role, and prints what 0.2.0 printed. So a quorum's recovery, and the script that showed this bug, need `--role governance`. A default that printed
both signatures was reverted: 0.2.0's `register-client` refused it, so it broke a routine registration to spare a rare recovery one option.

Reserving the key of an open proposal was considered and not built. A thief who also has a validator sees the proposal in
its batch, and can have the registration ordered first.

`Registry::apply_entry` accepts both tags, so stored history replays. `check_versioned_rules` holds what differs between
releases, and a block that protocol 2 voted for is rebuilt with `RuleVersion::Second`.

**Tests.** `test_a_quorum_replaces_a_key_whose_thief_copies_the_proof` fails on bf8be8d.
`a_thief_cannot_register_a_proposed_governance_key_as_a_client_key`, `earlier_rules_record_only_replacements_with_client_proofs`
and `a_voted_block_of_protocol_2_is_rebuilt_with_its_governance_rules` cover the rules.

**Cost.** A new signed statement and a changed block rule. A proof for another member's `replace-key` must be made again. An
older Rust SDK does not apply a replacement with the new tag, so its subscription by member misses the client keys that the
new governance key registers. That is confined to a recovery by the quorum and to a replacement at the registration limit
(K41), before which subscribers must upgrade. It cannot be avoided there: the released code accepts only a proof that also
registers a client key, and ignores an entry that it cannot apply, so no entry can make it fail visibly. Since K159, validators
refuse such a subscription.
