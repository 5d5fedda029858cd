//! Offline verification of commit certificates (O3, B4).

use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, Vote, VoteKind,
};
use serde_json::Value;

use crate::support::{CONSORTIUM, build_certificate};

/// Returns each value that differs from `value` in one number or string, or in one list's length.
fn build_variants(value: &Value) -> Vec<Value> {
    let replace_child = |key: &dyn serde_json::value::Index, child: Value| {
        let mut copy = value.clone();
        copy[key] = child;
        copy
    };
    match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::String(text) => {
            vec![format!("{}{}", if text.starts_with('0') { '1' } else { '0' }, &text[1..]).into()]
        }
        Value::Array(items) => (items.iter().enumerate())
            .flat_map(|(index, item)| {
                build_variants(item).into_iter().map(move |item| (index, item))
            })
            .map(|(index, item)| replace_child(&index, item))
            .chain([items[1..].into(), [&items[..], &items[..1]].concat().into()])
            .collect(),
        Value::Object(fields) => (fields.iter())
            .flat_map(|(key, field)| {
                build_variants(field).into_iter().map(move |field| (key, field))
            })
            .map(|(key, field)| replace_child(key, field))
            .collect(),
        Value::Null | Value::Bool(_) => Vec::new(),
    }
}

#[test]
fn change_to_any_json_field_is_refused() {
    let certificate = build_certificate();
    certificate.verify(&CONSORTIUM.committee).unwrap();
    let variants = build_variants(&serde_json::to_value(certificate).unwrap());
    assert!(variants.len() > 40);
    for variant in variants {
        if let Ok(changed) = serde_json::from_value::<CommitCertificate>(variant.clone()) {
            assert!(changed.verify(&CONSORTIUM.committee).is_err(), "{variant:#}");
        }
    }
}

#[test]
fn only_unanimous_accept_and_quorum_commit_or_finalize_votes_commit() {
    use VoteKind::*;
    let head = build_certificate().head;
    for kind in [Accept, Commit, Abort, Propose, Notarize, Finalize, Nullify] {
        for signer_count in 0..=4 {
            let votes = CONSORTIUM.sign_by_many(Vote { kind, ..head.votes.body }, signer_count);
            let result = CertifiedHead { header: head.header, votes }.verify(&CONSORTIUM.committee);
            let is_committing =
                matches!((kind, signer_count), (Accept, 4) | (Commit | Finalize, 3..));
            assert_eq!(result.is_ok(), is_committing, "{signer_count} {kind:?} votes");
        }
    }
}

#[test]
fn repeated_signer_does_not_count_twice() {
    let mut head = (*build_certificate().head).clone();
    head.votes.signatures[2] = head.votes.signatures[1];
    assert_eq!(head.verify(&CONSORTIUM.committee), Err(CertificateError::VoteSignature));
}

#[test]
fn certificate_does_not_verify_for_another_ledger() {
    let head = build_certificate().head;
    let mut renamed = CONSORTIUM.genesis.clone();
    renamed.name.push('2');
    assert_eq!(head.verify(&Committee::new(&renamed)), Err(CertificateError::VoteSignature));
    let result = head.verify(&TestConsortium::new(5, 2).committee);
    assert!(matches!(result, Err(CertificateError::ValidatorSet(_))));
}
