//! The activation of a later protocol (G7).

use super::*;

fn stage_protocol(ledger: &mut Ledger, member: usize, protocol: Option<u16>) -> Result<(), Error> {
    let key = ledger.consortium.validator_keys[member].clone();
    ledger.apply_signed(&key, Entry::StageProtocol(protocol))
}

#[test]
fn activation_is_due_exactly_when_all_unsuspended_validators_have_staged_the_approved_protocol() {
    let mut activation_count = 0;
    for seed in 0..60 {
        let (mut ledger, mut generator) = (Ledger::new(4), SmallRng::seed_from_u64(seed));
        let (mut staged, mut approved, mut suspended) = ([None; 4], None, None);
        for _ in 0..40 {
            ledger.location.timestamp.0 += 10_000;
            let member = generator.random_range(0..4);
            let protocol = [4, 5, 5, 5, 5, 5, 6][generator.random_range(0..7)];
            let later_protocol = (protocol > 4).then_some(protocol);
            match generator.random_range(0..20) {
                0 if suspended.is_none() => {
                    ledger
                        .pass_action(Action::SuspendValidator { member: format_name(member) })
                        .unwrap();
                    suspended = Some(member);
                }
                1..5 => {
                    let result = ledger.pass_action(Action::ActivateProtocol { protocol });
                    assert_eq!(result.is_ok(), approved != later_protocol, "seed {seed}");
                    approved = later_protocol;
                }
                _ => {
                    let result = stage_protocol(&mut ledger, member, later_protocol);
                    assert_eq!(result.is_ok(), staged[member] != later_protocol, "seed {seed}");
                    staged[member] = later_protocol;
                }
            }
            let is_due = approved.is_some()
                && (0..4).all(|it| staged[it] == approved || suspended == Some(it));
            assert_eq!(ledger.registry.is_set_change_due(), is_due, "seed {seed}");
            let mut next_registry = ledger.registry.clone();
            next_registry.start_next_set();
            let expected_protocol = approved.filter(|_| is_due).unwrap_or(4);
            assert_eq!(next_registry.get_protocol_state().active, expected_protocol);
            assert!(!next_registry.is_set_change_due());
            if is_due {
                assert_eq!(stage_protocol(&mut ledger, member, None), Err(Error::ActivationDue));
                let cancellation = Action::ActivateProtocol { protocol: 4 };
                assert_eq!(ledger.pass_action(cancellation), Err(Error::ActivationDue));
                activation_count += 1;
                break;
            }
        }
    }
    assert!(activation_count >= 20, "only {activation_count} seeds reached an activation");
}

#[test]
fn only_a_validator_stages_and_at_a_limited_rate() {
    let mut ledger = Ledger::new(4);
    assert_eq!(ledger.apply_entry(0, Entry::StageProtocol(Some(5))), Err(Error::UnexpectedStaging));
    assert_eq!(stage_protocol(&mut ledger, 0, Some(4)), Err(Error::InvalidProtocol));
    stage_protocol(&mut ledger, 0, Some(5)).unwrap();
    stage_protocol(&mut ledger, 0, None).unwrap();
    assert_eq!(stage_protocol(&mut ledger, 0, Some(5)), Err(Error::UnexpectedStaging));
    ledger.rules = RuleVersion::Third;
    assert_eq!(stage_protocol(&mut ledger, 1, Some(5)), Err(Error::Malformed));
}

#[test]
fn no_candidate_joins_the_set_that_activates_a_protocol() {
    let (mut ledger, key) = (Ledger::new(4), derive_key(1));
    ledger.pass_action(build_addition(&key)).unwrap();
    let height = ledger.location.height;
    ledger.pass_action(Action::ActivateProtocol { protocol: 5 }).unwrap();
    (0..4).for_each(|member| stage_protocol(&mut ledger, member, Some(5)).unwrap());
    assert_eq!(ledger.submit_match(&key, height), Err(Error::ActivationDue));
    ledger.registry.start_next_set();
    ledger.submit_match(&key, height).unwrap();
}
