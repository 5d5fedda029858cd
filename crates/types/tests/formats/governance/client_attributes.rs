//! Read-only client keys, and labels.

use std::collections::BTreeMap;

use kiravale_types::governance::RegistryView;
use kiravale_types::{ChainState, PublicKey};
use rand::{RngExt, SeedableRng};

use super::*;

fn build_registration(ledger: &Ledger, key: &SecretKey, is_read_only: bool) -> Action {
    let member = format_name(0);
    let key = ProvenKey::prove_possession(key, &ledger.location.ledger_id, &member);
    match is_read_only {
        true => Action::RegisterReadOnlyClient { member, key },
        false => Action::RegisterClient { member, key },
    }
}

fn build_labeling(member_index: usize, key: &SecretKey, label: &str) -> Action {
    let (member, public_key) = (format_name(member_index), key.get_public_key());
    Action::LabelClient { member, public_key, label: label.to_owned() }
}

#[test]
fn a_key_keeps_the_access_of_its_registration_and_its_last_label() {
    for seed in 0..20 {
        let (mut ledger, mut rng) = (Ledger::new(4), rand::rngs::StdRng::seed_from_u64(seed));
        // `None` is a revoked key.
        let mut model = BTreeMap::<PublicKey, Option<(bool, &str)>>::new();
        for _ in 0..30 {
            let key = derive_key(rng.random_range(1..5));
            let public_key = key.get_public_key();
            let is_active = matches!(model.get(&public_key), Some(Some(_)));
            let (action, is_valid) = match rng.random_range(0..5) {
                choice @ (0 | 1) => {
                    let is_new = !model.contains_key(&public_key);
                    model.entry(public_key).or_insert(Some((choice == 1, "")));
                    (build_registration(&ledger, &key, choice == 1), is_new)
                }
                2 => {
                    model.entry(public_key).and_modify(|state| *state = None);
                    (Action::RevokeClient { member: format_name(0), public_key }, is_active)
                }
                _ => {
                    let label = ["", "payments", "mirror"][rng.random_range(0..3)];
                    model.entry(public_key).and_modify(|it| *it = it.map(|it| (it.0, label)));
                    (build_labeling(0, &key, label), is_active)
                }
            };
            assert_eq!(ledger.propose_action(0, action).is_ok(), is_valid, "seed {seed}");
            let mut state = ChainState::new_genesis(&ledger.consortium.committee);
            state.registry = ledger.registry.clone().into();
            let view = RegistryView::new(&state, ledger.location.timestamp, Some(&format_name(0)));
            for (key, expected) in &model {
                let label = view.client_labels.get(key).map_or("", String::as_str);
                let actual = (view.read_only_clients.contains(key), label);
                assert_eq!(view.clients.contains(key).then_some(actual), *expected, "seed {seed}");
            }
        }
    }
}

#[test]
fn invalid_labels_other_owners_and_earlier_rules_are_refused() {
    let (mut ledger, key) = (Ledger::new(4), derive_key(1));
    ledger.propose_action(0, build_registration(&ledger, &key, true)).unwrap();
    for label in ["a\nb", &"x".repeat(129)] {
        let result = ledger.propose_action(0, build_labeling(0, &key, label));
        assert_eq!(result, Err(Error::InvalidLabel));
    }
    assert_eq!(ledger.propose_action(1, build_labeling(1, &key, "x")), Err(Error::UnknownClient));
    ledger.rules = RuleVersion::Third;
    for action in [build_labeling(0, &key, "x"), build_registration(&ledger, &derive_key(2), true)]
    {
        assert_eq!(ledger.propose_action(0, action), Err(Error::Malformed));
    }
}
