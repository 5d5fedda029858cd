//! The replacement of a stolen governance key (G1), under each version of the rules.

use kiravale_types::limits::MAX_REGISTRATION_COUNT;

use super::*;

const GOVERNANCE_ROLE: Option<Role> = Some(Role::Governance { member: ValidatorIndex(3) });

fn build_replacement(key: ProvenKey) -> Action {
    Action::ReplaceGovernanceKey { member: format_name(3), key }
}

#[test]
fn a_thief_cannot_register_a_proposed_governance_key_as_a_client_key() {
    let (mut ledger, new_key) = (Ledger::new(4), derive_key(1));
    let result = ledger.propose_action(0, build_replacement(ledger.prove_key(&new_key, 3)));
    assert_eq!(result, Err(Error::InvalidGovernanceProof));

    let key = ledger.prove_governance_key(&new_key, 3);
    let registration = Action::RegisterClient { member: format_name(3), key };
    assert_eq!(ledger.propose_action(3, registration), Err(Error::InvalidProof));
    ledger.propose_action(1, build_replacement(key)).unwrap();
    ledger.pass_action(build_replacement(key)).unwrap();
    assert_eq!(ledger.get_role(&new_key), GOVERNANCE_ROLE);
}

#[test]
fn earlier_rules_record_only_replacements_with_client_proofs() {
    for rules in [RuleVersion::First, RuleVersion::Second] {
        let (mut ledger, new_key) = (Ledger { rules, ..Ledger::new(4) }, derive_key(1));
        let replacement = build_replacement(ledger.prove_governance_key(&new_key, 3));
        assert_eq!(ledger.propose_action(0, replacement), Err(Error::InvalidProof));
        let replacement = build_replacement(ledger.prove_key(&new_key, 3));
        let id = ledger.propose_action(0, replacement).unwrap();
        ledger.rules = RuleVersion::Current;
        (1..3).for_each(|member| ledger.apply_entry(member, Entry::Approve(id)).unwrap());
        assert_eq!(ledger.get_role(&new_key), GOVERNANCE_ROLE);
    }
}

/// Returns a ledger in which member 3 has no registration left.
fn exhaust_registrations() -> Ledger {
    let mut ledger = Ledger::new(4);
    let stolen_key = ledger.consortium.governance_keys[3].clone();
    for _ in 0..MAX_REGISTRATION_COUNT {
        let key = ledger.prove_key(&SecretKey::generate(), 3);
        let entry = Entry::Propose(Action::RegisterClient { member: format_name(3), key });
        // `Ledger::apply_signed` would copy all keys for each entry.
        let request = ledger.consortium.sign_governance_entry(&stolen_key, 0, &entry);
        ledger.registry.apply_entry(&request, &ledger.location).unwrap();
    }
    ledger
}

#[test]
fn a_quorum_registers_a_client_at_the_registration_limit() {
    let (mut ledger, client) = (exhaust_registrations(), derive_key(1));
    let action =
        Action::RegisterClient { member: format_name(3), key: ledger.prove_key(&client, 3) };
    assert_eq!(ledger.propose_action(3, action.clone()), Err(Error::RegistrationLimit));
    let id = ledger.propose_action(0, action.clone()).unwrap();

    ledger.rules = RuleVersion::Second;
    assert_eq!(ledger.propose_action(1, action), Err(Error::RegistrationLimit));
    ledger.apply_entry(1, Entry::Approve(id)).unwrap();
    assert_eq!(ledger.apply_entry(2, Entry::Approve(id)), Err(Error::RegistrationLimit));

    ledger.rules = RuleVersion::Current;
    ledger.apply_entry(2, Entry::Approve(id)).unwrap();
    assert_eq!(ledger.get_role(&client), Some(Role::Client { member: ValidatorIndex(3) }));
}

#[test]
fn a_member_replaces_its_governance_key_at_the_registration_limit() {
    let (mut ledger, new_key) = (exhaust_registrations(), derive_key(1));
    let stolen_key = ledger.consortium.governance_keys[3].clone();
    let with_client_proof = build_replacement(ledger.prove_key(&new_key, 3));
    let result = ledger.propose_action(3, with_client_proof.clone());
    assert_eq!(result, Err(Error::InvalidGovernanceProof));
    ledger.rules = RuleVersion::Second;
    ledger.propose_action(3, with_client_proof).unwrap();
    assert_eq!(ledger.get_role(&stolen_key), GOVERNANCE_ROLE);

    ledger.rules = RuleVersion::Current;
    ledger.propose_action(3, build_replacement(ledger.prove_governance_key(&new_key, 3))).unwrap();
    assert_eq!([&stolen_key, &new_key].map(|key| ledger.get_role(key)), [None, GOVERNANCE_ROLE]);
}
