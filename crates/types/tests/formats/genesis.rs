//! Validation of the genesis file.

use kiravale_types::{Auditor, Genesis, GenesisError, PublicKey, VrfPublicKey};

use crate::support::CONSORTIUM;

fn parse_edited(edit: impl FnOnce(&mut Genesis)) -> Result<Genesis, GenesisError> {
    let mut genesis = CONSORTIUM.genesis.clone();
    edit(&mut genesis);
    Genesis::from_json(&genesis.to_json())
}

#[test]
fn byte_order_mark_and_crlf_are_accepted_and_unknown_keys_are_not() {
    let text = CONSORTIUM.genesis.to_json();
    let windows_text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(Genesis::from_json(&windows_text).unwrap(), CONSORTIUM.genesis);
    let result = Genesis::from_json(&text.replacen('{', "{\"quorum\": 1,", 1));
    assert!(matches!(result, Err(GenesisError::Json(_))));
}

#[test]
fn ledger_id_covers_keys_but_not_addresses() {
    let compute_id = |edit: fn(&mut Genesis)| parse_edited(edit).unwrap().compute_ledger_id();
    let original = CONSORTIUM.genesis.compute_ledger_id();
    assert_eq!(
        compute_id(|genesis| genesis.members[0].validator.peer_address = "a:1".into()),
        original
    );
    assert_eq!(
        compute_id(|genesis| genesis.members[0].validator.api_address = "a:2".into()),
        original
    );
    assert_ne!(compute_id(|genesis| genesis.members[0].clients.clear()), original);
    assert_ne!(compute_id(|genesis| genesis.members.swap(2, 3)), original);
}

#[test]
fn values_outside_the_limits_are_refused() {
    assert!(matches!(parse_edited(|genesis| genesis.version = 2), Err(GenesisError::Version(2))));
    let result = parse_edited(|genesis| genesis.members.truncate(3));
    assert!(matches!(result, Err(GenesisError::MemberCount(3))));
    for quota in [0, u32::MAX] {
        let result = parse_edited(|genesis| genesis.lane_quota_bytes = quota);
        assert!(matches!(result, Err(GenesisError::LaneQuota(_))));
    }
    let result =
        parse_edited(|genesis| genesis.members[2].clients = vec![PublicKey([0; 32]); 100_000]);
    assert!(matches!(result, Err(GenesisError::KeyCount(100_002))));
}

#[test]
fn repeated_and_weak_keys_are_refused() {
    let add_auditor = |public_key| {
        parse_edited(|genesis| genesis.auditors.push(Auditor { name: "a".into(), public_key }))
    };
    for key in [&CONSORTIUM.validator_keys[0], &CONSORTIUM.client_keys[0]] {
        assert!(matches!(add_auditor(key.get_public_key()), Err(GenesisError::DuplicateKey(_))));
    }
    // y = 0 has order 4, y = 1 is the identity, and y = 2 is not on the curve.
    for y in 0..3 {
        let key = PublicKey(std::array::from_fn(|index| if index == 0 { y } else { 0 }));
        assert!(matches!(add_auditor(key), Err(GenesisError::WeakKey(_))));
    }
    let identity = VrfPublicKey(std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 }));
    for vrf_key in [CONSORTIUM.genesis.members[0].validator.vrf_key, identity] {
        let result = parse_edited(|genesis| genesis.members[1].validator.vrf_key = vrf_key);
        assert!(matches!(result, Err(GenesisError::VrfKey(_))));
    }
}
