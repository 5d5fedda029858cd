//! Proofs of a key's member (G6).

use kiravale_types::Header;
use kiravale_types::governance::verify_member_proof;
use kiravale_types::merkle::{Frontier, Subtree, build_inclusion_proof};

use super::*;

type ProveKey = fn(&Ledger, &SecretKey, usize) -> ProvenKey;

/// Each proof of a new governance key, with the rules under which a quorum accepts it. A member's own
/// replacement takes either under the current rules.
const PROOF_KINDS: [(ProveKey, RuleVersion); 2] = [
    (Ledger::prove_key, RuleVersion::Second),
    (Ledger::prove_governance_key, RuleVersion::Current),
];

impl Ledger {
    fn pass_action_with_rules(&mut self, action: Action, rules: RuleVersion) {
        let previous_rules = std::mem::replace(&mut self.rules, rules);
        self.pass_action(action).unwrap();
        self.rules = previous_rules;
    }

    fn certify_entry(&self, position: Position) -> CommitCertificate {
        let mut tree = Frontier::default();
        let levels = tree.append_leaves(kiravale_types::Entry::compute_leaf_hashes(&self.entries));
        let (entry_count, tree_root) = (tree.get_leaf_count(), tree.compute_root());
        let genesis = Header::new_genesis(&self.consortium.committee);
        let header = Header { height: self.location.height, entry_count, tree_root, ..genesis };
        let get_hash = |it: Subtree| Ok::<_, ()>(levels[it.level as usize][it.index as usize]);
        let path = build_inclusion_proof(position.0, entry_count, get_hash).unwrap();
        let head = Arc::new(self.consortium.certify_header(header));
        CommitCertificate::new(self.entries[position.0 as usize].clone(), path, head)
    }

    fn verify_positions(
        &self,
        key: &SecretKey,
        positions: impl IntoIterator<Item = Position>,
    ) -> Option<String> {
        let proof: Vec<_> = positions.into_iter().map(|it| self.certify_entry(it)).collect();
        verify_member_proof(&self.consortium.committee, &key.get_public_key(), &proof).ok()?
    }

    /// The registry's proof must name `member`, and need each of its entries.
    fn assert_minimal_proof(&self, key: &SecretKey, member: usize, entry_count: usize) {
        let positions = self.registry.list_proof_positions(&key.get_public_key());
        assert_eq!(positions.len(), entry_count);
        assert_eq!(self.verify_positions(key, positions.clone()), Some(format_name(member)));
        for omitted in &positions {
            let rest = positions.iter().copied().filter(|position| position != omitted);
            assert_eq!(self.verify_positions(key, rest), None);
        }
    }

    /// The first `approval_count` members sign `action`, at most two of them at one time.
    fn approve_and_withdraw(&mut self, action: Action, approval_count: usize) {
        let id = self.propose_action(0, action).unwrap();
        for member in 1..approval_count {
            self.apply_entry(member, Entry::Approve(id)).unwrap();
            self.apply_entry(member, Entry::Withdraw(id)).unwrap();
        }
        self.apply_entry(0, Entry::Withdraw(id)).unwrap();
    }

    fn change_set(&mut self, action: Action) {
        self.pass_action(action).unwrap();
        self.registry.start_next_set();
    }

    fn add_member(&mut self) {
        let key = derive_key(10);
        self.pass_action(build_addition(&key)).unwrap();
        self.submit_match(&key, Height(self.location.height.0 - 1)).unwrap();
        self.registry.start_next_set();
    }

    /// Returns the positions of all proposals and approvals.
    fn list_approval_positions(&self) -> Vec<Position> {
        let entries = self.entries.iter().filter(|entry| {
            let entry = Entry::decode(entry.request.get_payload());
            matches!(entry, Ok(Entry::Propose(_) | Entry::Approve(_)))
        });
        entries.map(|entry| entry.position).collect()
    }

    fn build_registration(&self, key: &SecretKey, member: usize) -> Action {
        Action::RegisterClient { member: format_name(member), key: self.prove_key(key, member) }
    }
}

#[test]
fn a_proof_follows_replaced_governance_keys_and_outlives_the_revocation() {
    for (prove_key, quorum_rules) in PROOF_KINDS {
        let mut ledger = Ledger::new(4);
        let [first, second, client] = [1, 2, 3].map(derive_key);
        let [by_quorum, by_member] = [&first, &second].map(|key| Action::ReplaceGovernanceKey {
            member: format_name(3),
            key: prove_key(&ledger, key, 3),
        });
        ledger.pass_action_with_rules(by_quorum, quorum_rules);
        ledger.apply_signed(&first, Entry::Propose(by_member)).unwrap();
        let revocation =
            Action::RevokeClient { member: format_name(3), public_key: client.get_public_key() };
        for action in [ledger.build_registration(&client, 3), revocation] {
            ledger.apply_signed(&second, Entry::Propose(action)).unwrap();
        }
        ledger.assert_minimal_proof(&client, 3, 5);
        ledger.assert_minimal_proof(&ledger.consortium.client_keys[1], 1, 0);
    }
}

#[test]
fn a_proposal_without_a_quorum_proves_no_member() {
    let (mut ledger, client) = (Ledger::new(4), derive_key(1));
    let id = ledger.propose_action(0, ledger.build_registration(&client, 3)).unwrap();
    ledger.apply_entry(1, Entry::Approve(id)).unwrap();
    ledger.propose_action(0, ledger.build_registration(&client, 0)).unwrap();
    assert_eq!(ledger.verify_positions(&client, [0, 1].map(Position)), None);
    ledger.assert_minimal_proof(&client, 0, 1);
    ledger.apply_entry(1, Entry::Withdraw(id)).unwrap();
    assert_eq!(ledger.apply_entry(2, Entry::Approve(id)), Err(Error::InvalidKey));

    let mut forged = ledger.certify_entry(Position(2));
    forged.entry.position = Position(1);
    assert!(
        verify_member_proof(&ledger.consortium.committee, &client.get_public_key(), &[forged])
            .is_err()
    );
}

#[test]
fn a_quorum_that_counts_a_withdrawn_approval_reserves_the_key() {
    let (mut ledger, client) = (Ledger::new(4), derive_key(1));
    let id = ledger.propose_action(0, ledger.build_registration(&client, 3)).unwrap();
    for (member, entry) in
        [(1, Entry::Approve(id)), (1, Entry::Withdraw(id)), (2, Entry::Approve(id))]
    {
        ledger.apply_entry(member, entry).unwrap();
    }
    assert_eq!(ledger.get_role(&client), None);
    assert_eq!(
        ledger.propose_action(0, ledger.build_registration(&client, 0)),
        Err(Error::InvalidKey)
    );
    ledger.propose_action(3, ledger.build_registration(&client, 3)).unwrap();
}

/// Each removal is signed by the quorum that the removals before it leave, and none is executed.
#[test]
fn a_quorum_that_withdrawn_removals_reduce_reserves_the_key() {
    let cases = [(5, &[4][..], 3), (7, &[5, 5], 4), (6, &[5, 4], 3)];
    for ((member_count, removal_approval_counts, approval_count), rules) in
        cases.into_iter().flat_map(|it| [(it, RuleVersion::Second), (it, RuleVersion::Current)])
    {
        let (mut ledger, client) = (Ledger::new(member_count), derive_key(1));
        ledger.rules = RuleVersion::Second;
        for (member, &count) in removal_approval_counts.iter().enumerate() {
            let removal = Action::RemoveValidator { member: format_name(member) };
            ledger.approve_and_withdraw(removal, count);
        }
        let unreserved = derive_key(2);
        ledger.approve_and_withdraw(ledger.build_registration(&unreserved, 3), approval_count - 1);
        ledger.approve_and_withdraw(ledger.build_registration(&client, 3), approval_count);
        let positions = ledger.list_approval_positions();
        assert_eq!(ledger.verify_positions(&client, positions.clone()), Some(format_name(3)));
        assert_eq!(ledger.verify_positions(&unreserved, positions), None);

        ledger.rules = rules;
        ledger.propose_action(2, ledger.build_registration(&unreserved, 2)).unwrap();
        let keys = ValidatorKeys::derive(&client);
        let rotation = Action::RotateValidatorKey { member: format_name(2), keys };
        for action in [rotation, ledger.build_registration(&client, 2)] {
            let expected = (rules == RuleVersion::Current).then_some(Error::InvalidKey);
            assert_eq!(ledger.propose_action(2, action).err(), expected, "{member_count} members");
        }
    }
}

/// Asserts that `approval_count` approvals, and no fewer, reserve a key. A verifier that knows only
/// set 0 must accept them as a proof if `is_provable_in_first_set`.
fn assert_reserving_quorum(
    ledger: &mut Ledger,
    approval_count: usize,
    is_provable_in_first_set: bool,
) {
    let [unreserved, client] = [1, 2].map(derive_key);
    ledger.approve_and_withdraw(ledger.build_registration(&unreserved, 3), approval_count - 1);
    ledger.approve_and_withdraw(ledger.build_registration(&client, 3), approval_count);
    if is_provable_in_first_set {
        let positions = ledger.list_approval_positions();
        assert_eq!(ledger.verify_positions(&client, positions.clone()), Some(format_name(3)));
        assert_eq!(ledger.verify_positions(&unreserved, positions), None);
    }
    ledger.propose_action(2, ledger.build_registration(&unreserved, 2)).unwrap();
    let registration = ledger.build_registration(&client, 2);
    assert_eq!(ledger.propose_action(2, registration.clone()), Err(Error::InvalidKey));
    ledger.rules = RuleVersion::Second;
    assert_eq!(ledger.propose_action(2, registration).is_ok(), is_provable_in_first_set);
}

#[test]
fn a_withdrawn_removal_reduces_the_reserving_quorum_after_a_change_of_addresses() {
    let mut ledger = Ledger::new(5);
    ledger.approve_and_withdraw(Action::RemoveValidator { member: format_name(4) }, 4);
    let action = Action::ChangeAddresses { member: format_name(3), addresses: build_addresses() };
    ledger.change_set(action);
    assert_reserving_quorum(&mut ledger, 3, true);
}

/// The removal of the added member would restore the hash of set 0, also after its rotation.
#[test]
fn the_quorum_of_a_set_that_can_recur_reserves_the_key() {
    for rotates_added_key in [false, true] {
        let mut ledger = Ledger::new(4);
        ledger.add_member();
        if rotates_added_key {
            let keys = ValidatorKeys::derive(&derive_key(11));
            ledger.change_set(Action::RotateValidatorKey { member: "new member".into(), keys });
        }
        assert_reserving_quorum(&mut ledger, 3, true);
    }
}

#[test]
fn the_quorum_of_a_set_with_a_revoked_key_reserves_no_key() {
    let mut ledger = Ledger::new(4);
    ledger.add_member();
    ledger.approve_and_withdraw(Action::RemoveValidator { member: format_name(1) }, 4);
    let keys = ValidatorKeys::derive(&derive_key(11));
    ledger.change_set(Action::RotateValidatorKey { member: format_name(3), keys });
    assert_reserving_quorum(&mut ledger, 4, false);
}

/// Three of five members are a quorum of set 0, and with their removals one member is.
#[test]
fn a_minority_reserves_no_key_without_a_proof_of_possession() {
    for removal_approval_counts in [&[][..], &[3, 3, 2]] {
        let (mut ledger, key) = (Ledger::new(4), derive_key(11));
        ledger.add_member();
        for (member, &count) in removal_approval_counts.iter().enumerate() {
            let removal = Action::RemoveValidator { member: format_name(member) };
            ledger.approve_and_withdraw(removal, count);
        }
        let mut forged = build_addition_with_governance_key(&derive_key(13));
        let Action::AddValidator { governance_key, .. } = &mut forged else { unreachable!() };
        *governance_key = key.get_public_key();
        assert_eq!(ledger.propose_action(0, forged), Err(Error::InvalidGovernanceProof));
        ledger.rules = RuleVersion::Third;
        ledger.approve_and_withdraw(build_addition_without_proof(&key), 3);
        ledger.rules = RuleVersion::Current;
        let keys = ValidatorKeys::derive(&key);
        let rotation = Action::RotateValidatorKey { member: format_name(3), keys };
        assert_eq!(ledger.pass_action(rotation), Ok(()));
    }
}

#[test]
fn a_quorum_reserves_the_governance_key_of_an_addition() {
    let (mut ledger, key) = (Ledger::new(5), derive_key(11));
    ledger.approve_and_withdraw(Action::RemoveValidator { member: format_name(4) }, 4);
    ledger.approve_and_withdraw(build_addition_with_governance_key(&key), 3);
    let registration = ledger.build_registration(&key, 2);
    assert_eq!(ledger.propose_action(2, registration), Err(Error::InvalidKey));
}

fn build_addition_without_proof(governance_key: &SecretKey) -> Action {
    Action::AddValidatorWithoutProof {
        member: "other member".into(),
        governance_key: governance_key.get_public_key(),
        keys: ValidatorKeys::derive(&derive_key(12)),
        addresses: build_addresses(),
    }
}

fn build_addition_with_governance_key(key: &SecretKey) -> Action {
    let keys = ValidatorKeys::derive(&derive_key(12));
    Action::new_addition("other member".into(), key, keys, build_addresses())
}

#[test]
fn a_proof_holds_the_removal_that_lowered_its_quorum() {
    let (mut ledger, client) = (Ledger::new(5), derive_key(1));
    ledger.pass_action(Action::RemoveValidator { member: format_name(4) }).unwrap();
    ledger.pass_action(ledger.build_registration(&client, 3)).unwrap();
    ledger.assert_minimal_proof(&client, 3, 4 + 3);
}

#[test]
fn a_member_cannot_lengthen_its_proofs_without_bound() {
    for (prove_key, quorum_rules) in PROOF_KINDS {
        let mut ledger = Ledger::new(4);
        for seed in 1..=101 {
            let key = prove_key(&ledger, &derive_key(seed), 3);
            let action = Action::ReplaceGovernanceKey { member: format_name(3), key };
            let result = ledger.propose_action(3, action.clone());
            assert_eq!(result.err(), (seed > 100).then_some(Error::ReplacementLimit));
            if result.is_err() {
                ledger.pass_action_with_rules(action, quorum_rules);
            }
            ledger.consortium.governance_keys[3] = derive_key(seed);
        }
    }
}

/// A known issue: the proof for member 3 has the form of one from between a removal and its seal.
#[test]
#[should_panic(expected = "the key has a valid proof for a second member")]
fn a_key_that_the_second_rules_registered_has_a_proof_for_one_member() {
    let (mut ledger, client) = (Ledger::new(5), derive_key(1));
    ledger.rules = RuleVersion::Second;
    ledger.approve_and_withdraw(Action::RemoveValidator { member: format_name(0) }, 4);
    ledger.approve_and_withdraw(ledger.build_registration(&client, 3), 3);
    let positions = ledger.list_approval_positions();
    ledger.propose_action(2, ledger.build_registration(&client, 2)).unwrap();
    ledger.assert_minimal_proof(&client, 2, 1);
    let member = ledger.verify_positions(&client, positions);
    assert_ne!(member, Some(format_name(3)), "the key has a valid proof for a second member");
}

/// The removal of the added member lets a certificate omit both set changes.
#[test]
fn the_quorum_of_a_recurring_set_reserves_the_key_of_an_addition() {
    let (mut ledger, client) = (Ledger::new(4), derive_key(1));
    ledger.add_member();
    ledger.approve_and_withdraw(build_addition_with_governance_key(&client), 3);
    let registration = ledger.build_registration(&client, 2);
    assert_eq!(ledger.propose_action(2, registration.clone()), Err(Error::InvalidKey));
    ledger.change_set(Action::RemoveValidator { member: "new member".into() });
    assert_eq!(ledger.propose_action(2, registration), Err(Error::InvalidKey));
}

#[test]
fn an_addition_without_a_proof_takes_effect_only_under_the_earlier_rules() {
    let (mut ledger, key) = (Ledger::new(4), derive_key(12));
    let addition = build_addition_without_proof(&derive_key(1));
    assert_eq!(ledger.propose_action(0, addition.clone()), Err(Error::UnprovenAddition));
    ledger.rules = RuleVersion::Third;
    let id = ledger.propose_action(0, addition).unwrap();
    ledger.rules = RuleVersion::Current;
    assert_eq!(ledger.apply_entry(1, Entry::Approve(id)), Err(Error::UnprovenAddition));
    ledger.rules = RuleVersion::Third;
    (1..3).for_each(|member| ledger.apply_entry(member, Entry::Approve(id)).unwrap());
    assert!(ledger.get_role(&key).is_some());
}

/// The padding has other registrations, repeated and withdrawn approvals, and unexecuted removals.
#[test]
fn a_padded_proof_reduces_to_a_valid_one_no_longer_than_the_registrys() {
    for seed in 0..4 {
        let (mut ledger, mut rng) = (Ledger::new(5), SmallRng::seed_from_u64(seed));
        let mut clients = Vec::new();
        for step in 1..12 {
            let (key, member) = (derive_key(step), rng.random_range(0..4));
            let registration = ledger.build_registration(&key, member);
            if step == 6 {
                ledger.pass_action(Action::RemoveValidator { member: format_name(4) }).unwrap();
            }
            match rng.random_range(0..4) {
                0 => {
                    let proven = ledger.prove_governance_key(&key, member);
                    let action =
                        Action::ReplaceGovernanceKey { member: format_name(member), key: proven };
                    ledger.propose_action(member, action).unwrap();
                    ledger.consortium.governance_keys[member] = key.clone();
                }
                1 => _ = ledger.propose_action(member, registration).unwrap(),
                _ => {
                    let id = ledger.propose_action((member + 1) % 4, registration).unwrap();
                    for _ in 0..3 {
                        ledger.apply_entry(member, Entry::Approve(id)).unwrap();
                        ledger.apply_entry(member, Entry::Withdraw(id)).unwrap();
                    }
                    for approver in [0, 2, 3].map(|offset| (member + offset) % 4) {
                        if ledger.get_role(&key).is_none() {
                            ledger.apply_entry(approver, Entry::Approve(id)).unwrap();
                        }
                    }
                }
            }
            clients.push((key.get_public_key(), member));
        }
        let positions = ledger.list_approval_positions();
        let padded = Vec::from_iter(positions.into_iter().map(|it| ledger.certify_entry(it)));
        let committee = &ledger.consortium.committee;
        for (key, member) in clients {
            let proof = committee.reduce_member_proof(&key, &padded).unwrap();
            assert_eq!(verify_member_proof(committee, &key, &proof), Ok(Some(format_name(member))));
            assert!(proof.len() <= ledger.registry.list_proof_positions(&key).len(), "seed {seed}");
        }
    }
}
