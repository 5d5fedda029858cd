//! G2 for a name that a later member or auditor takes.

use super::*;

/// Opens a proposal that lacks one approval, that of member `quorum - 1`.
fn prepare_proposal(ledger: &mut Ledger, action: &Action) -> Digest {
    let id = ledger.propose_action(0, action.clone()).unwrap();
    for member in 1..ledger.registry.get_approval_quorum() - 1 {
        ledger.apply_entry(member, Entry::Approve(id)).unwrap();
    }
    id
}

/// `replace_subject` removes the subject of `actions`, and adds another with its name.
fn assert_obsolete(mut ledger: Ledger, actions: &[Action], replace_subject: fn(&mut Ledger)) {
    let ids = Vec::from_iter(actions.iter().map(|action| prepare_proposal(&mut ledger, action)));
    let unrelated = Action::SuspendValidator { member: format_name(0) };
    let unrelated_id = prepare_proposal(&mut ledger, &unrelated);
    replace_subject(&mut ledger);
    // A later removal keeps the marks, and an auditor is not the member of its name.
    ledger.pass_action(build_auditor(&format_name(0), 50)).unwrap();
    ledger.pass_action(Action::RemoveAuditor { auditor: format_name(0) }).unwrap();
    let (registry, last_member) =
        (ledger.registry.clone(), ledger.registry.get_approval_quorum() - 1);
    let reported = registry.report_proposals(ledger.location.timestamp);
    let obsolete = reported.iter().filter(|proposal| proposal.is_obsolete());
    assert_eq!(Vec::from_iter(obsolete.map(|proposal| proposal.get_id())), ids);
    ledger.apply_entry(last_member, Entry::Approve(unrelated_id)).unwrap();
    for (action, id) in actions.iter().zip(ids) {
        (ledger.registry, ledger.rules) = (registry.clone(), RuleVersion::Current);
        let result = ledger.apply_entry(last_member, Entry::Approve(id));
        assert_eq!(result, Err(Error::ObsoleteProposal), "{action:?}");
        ledger.apply_entry(0, Entry::Withdraw(id)).unwrap();
        ledger.pass_action(action.clone()).unwrap();

        // Stored history with such an approval still replays, and executes the action.
        let key = &ledger.consortium.governance_keys[last_member];
        let approval = ledger.consortium.sign_governance_entry(key, 0, &Entry::Approve(id));
        let result =
            registry.check_versioned_rules(&approval, &ledger.location, RuleVersion::Second);
        assert_ne!(result, Err(Error::ObsoleteProposal));
        let mut replayed = registry.clone();
        replayed.apply_entry(&approval, &ledger.location).unwrap();
        assert!(replayed.iter_proposals(ledger.location.timestamp).all(|it| it.get_id() != id));
    }
}

fn build_auditor(name: &str, seed: u8) -> Action {
    Action::AddAuditor { auditor: name.into(), public_key: derive_key(seed).get_public_key() }
}

#[test]
fn a_proposal_about_a_removed_member_does_not_apply_to_its_successor() {
    let (ledger, key, member) = (Ledger::new(5), derive_key(1), || format_name(4));
    let actions = [
        Action::SuspendValidator { member: member() },
        Action::RemoveValidator { member: member() },
        Action::RegisterClient { member: member(), key: ledger.prove_key(&key, 4) },
        Action::ReplaceGovernanceKey {
            member: member(),
            key: ledger.prove_governance_key(&key, 4),
        },
        Action::RotateValidatorKey { member: member(), keys: ValidatorKeys::derive(&key) },
        Action::ChangeAddresses { member: member(), addresses: build_addresses() },
    ];
    assert_obsolete(ledger, &actions, |ledger| {
        let (member, key) = (format_name(4), derive_key(2));
        ledger.pass_action(Action::RemoveValidator { member: member.clone() }).unwrap();
        ledger.registry.start_next_set();
        let keys = ValidatorKeys::derive(&key);
        let addition = Action::new_addition(member, &derive_key(3), keys, build_addresses());
        ledger.pass_action(addition).unwrap();
        ledger.submit_match(&key, Height(ledger.location.height.0 - 1)).unwrap();
        ledger.registry.start_next_set();
    });
}

#[test]
fn a_proposal_about_a_removed_auditor_does_not_apply_to_its_successor() {
    let mut ledger = Ledger::new(4);
    ledger.pass_action(build_auditor("a", 1)).unwrap();
    let actions = [
        Action::SuspendAuditor { auditor: "a".into() },
        Action::RemoveAuditor { auditor: "a".into() },
    ];
    assert_obsolete(ledger, &actions, |ledger| {
        ledger.pass_action(Action::RemoveAuditor { auditor: "a".into() }).unwrap();
        ledger.pass_action(build_auditor("a", 2)).unwrap();
    });
}
