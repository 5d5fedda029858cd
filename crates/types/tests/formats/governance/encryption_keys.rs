//! The registration of encryption keys.

use kiravale_types::ChainState;
use kiravale_types::governance::{EncryptionPublicKey, KeyHolder, RegistryView};

use super::*;

fn build_registration(holder: &KeyHolder, seed: u8) -> Action {
    let encryption_key = EncryptionPublicKey([seed; 32]);
    Action::RegisterEncryptionKey { holder: holder.clone(), encryption_key }
}

fn find_key_seed(ledger: &Ledger, holder: &KeyHolder) -> Option<u8> {
    let mut state = ChainState::new_genesis(&ledger.consortium.committee);
    state.registry = ledger.registry.clone().into();
    let keys = RegistryView::new(&state, ledger.location.timestamp, None).encryption_keys;
    keys.iter().find(|it| it.holder == *holder).map(|it| it.encryption_key.0[0])
}

#[test]
fn a_member_registers_only_its_own_key_and_at_most_ten_a_day() {
    let (mut ledger, holder) = (Ledger::new(4), KeyHolder::Member(format_name(3)));
    ledger.propose_action(1, build_registration(&holder, 50)).unwrap();
    assert_eq!(find_key_seed(&ledger, &holder), None);
    for seed in 1..=10 {
        ledger.propose_action(3, build_registration(&holder, seed)).unwrap();
        assert_eq!(find_key_seed(&ledger, &holder), Some(seed));
    }
    let result = ledger.propose_action(3, build_registration(&holder, 11));
    assert_eq!(result, Err(Error::EncryptionKeyLimit));
    ledger.pass_action(build_registration(&holder, 12)).unwrap();
    assert_eq!(find_key_seed(&ledger, &holder), Some(12));
    ledger.location.timestamp.0 += DAY_MS;
    ledger.propose_action(3, build_registration(&holder, 13)).unwrap();
    assert_eq!(find_key_seed(&ledger, &holder), Some(13));
}

#[test]
fn an_auditor_key_needs_a_quorum_and_a_removal_deletes_the_key() {
    let (mut ledger, name) = (Ledger::new(5), format_name(4));
    let (auditor, member) = (KeyHolder::Auditor(name.clone()), KeyHolder::Member(name.clone()));
    assert_eq!(ledger.pass_action(build_registration(&auditor, 1)), Err(Error::UnknownAuditor));
    let public_key = derive_key(1).get_public_key();
    ledger.pass_action(Action::AddAuditor { auditor: name.clone(), public_key }).unwrap();
    let id = ledger.propose_action(3, build_registration(&auditor, 1)).unwrap();
    ledger.propose_action(4, build_registration(&auditor, 1)).unwrap();
    assert_eq!(find_key_seed(&ledger, &auditor), None, "a member is not the auditor of its name");
    ledger.pass_action(build_registration(&auditor, 2)).unwrap();
    ledger.propose_action(4, build_registration(&member, 3)).unwrap();
    assert_eq!([&auditor, &member].map(|it| find_key_seed(&ledger, it)), [Some(2), Some(3)]);

    ledger.pass_action(Action::RemoveAuditor { auditor: name.clone() }).unwrap();
    assert_eq!([&auditor, &member].map(|it| find_key_seed(&ledger, it)), [None, Some(3)]);
    assert_eq!(ledger.apply_entry(1, Entry::Approve(id)), Err(Error::ObsoleteProposal));
    ledger.pass_action(Action::RemoveValidator { member: name }).unwrap();
    assert_eq!(find_key_seed(&ledger, &member), None);
}

#[test]
fn a_small_order_key_and_earlier_rules_refuse_a_registration() {
    let (mut ledger, holder) = (Ledger::new(4), KeyHolder::Member(format_name(0)));
    for point in curve25519_dalek::constants::EIGHT_TORSION {
        let encryption_key = EncryptionPublicKey(point.to_montgomery().0);
        let action = Action::RegisterEncryptionKey { holder: holder.clone(), encryption_key };
        assert_eq!(ledger.propose_action(0, action), Err(Error::InvalidKey));
    }
    for rules in [RuleVersion::First, RuleVersion::Second, RuleVersion::Third] {
        ledger.rules = rules;
        assert_eq!(ledger.propose_action(0, build_registration(&holder, 1)), Err(Error::Malformed));
    }
}
