//! Fixtures that freeze version 1 of the formats. Issued certificates must verify forever, so a
//! failure here calls for a new version, not for a new fixture.

use kiravale_types::encoding::{encode, format_json, parse_json};
use kiravale_types::{
    AbortCertificate, Batch, CommitCertificate, Committee, Complaint, ComplaintCause, Digest,
    Epoch, FaultReport, Genesis, Handover, Height, LedgerMatch, Seal, Timestamp, ValidatorIndex,
    View, VrfInput,
};

use crate::support::{CONSORTIUM, build_certificate, sign_batch};

const GENESIS: &str = include_str!("fixtures/genesis.json");
const CERTIFICATE: &str = include_str!("fixtures/certificate.json");
const ENCODINGS: &str = include_str!("fixtures/encodings.txt");

fn format_encodings() -> String {
    let (epoch, validator, digest) = (Epoch(1), ValidatorIndex(2), Digest([3; 32]));
    let complaint = Complaint { epoch, cause: ComplaintCause::ValidatorStalled(validator) };
    let encode_handover = |abort| encode(&Handover { abort, histories: vec![(validator, digest)] });
    let ledger_match = LedgerMatch {
        epoch,
        height: Height(4),
        head: digest,
        checked_at: Timestamp(5),
        is_ready: true,
        round_trips_ms: vec![6, 7, 0, 8],
    };
    let ledger_id = CONSORTIUM.committee.get_ledger_id();
    let input = VrfInput { epoch, view: View(0), seed: digest };
    let seal = Seal {
        sequencer: validator,
        seed_proof: CONSORTIUM.validator_keys[2].prove_vrf(ledger_id, &input),
        matches: vec![CONSORTIUM.sign(ledger_match, validator)],
    };
    let certificate = build_certificate();
    let complaints = AbortCertificate::Complaints(CONSORTIUM.sign_by_many(complaint, 2));
    let report = AbortCertificate::FaultReport(CONSORTIUM.sign(FaultReport { epoch }, validator));
    let encodings = [
        ("ledger_id", encode(ledger_id)),
        ("request", certificate.entry.request.as_bytes().to_vec()),
        ("leaf_hash", encode(&certificate.entry.compute_leaf_hash())),
        ("certified_head", encode(&certificate.head)),
        ("batch", sign_batch().as_bytes().to_vec()),
        ("batch_id", encode(sign_batch().get_id())),
        ("handover_after_complaints", encode_handover(complaints)),
        ("handover_after_fault_report", encode_handover(report)),
        ("seal", encode(&seal)),
    ];
    encodings.map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes))).concat()
}

#[test]
fn frozen_certificate_verifies_from_the_frozen_genesis() {
    let committee = Committee::new(&Genesis::from_json(GENESIS).unwrap());
    parse_json::<CommitCertificate>(CERTIFICATE).unwrap().verify(&committee).unwrap();
}

#[test]
fn encoders_reproduce_the_fixtures() {
    assert_eq!(CONSORTIUM.genesis.to_json(), GENESIS);
    assert_eq!(format_json(&build_certificate()), CERTIFICATE);
    assert_eq!(format_encodings(), ENCODINGS);
}

#[test]
fn batch_of_version_1_keeps_its_id_and_validity() {
    let expected = sign_batch();
    let released = Batch::parse([&[1], &expected.as_bytes()[1..]].concat().into()).unwrap();
    assert_eq!(released.get_id(), expected.get_id());
    assert_eq!(
        released.bind_to_set(&CONSORTIUM.committee).unwrap().as_bytes(),
        expected.as_bytes()
    );
    assert_eq!(Batch::verify_each(&[released], &CONSORTIUM.committee), [true]);
}
