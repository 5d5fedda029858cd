//! What evidence proves, what it does not, and when it is new (T2).

use std::sync::Arc;

use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::evidence::{
    Evidence, EvidenceError, InvalidBatch, MAX_EVIDENCE_BYTES, Offense, Standing,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::RuleVersion;
use kiravale_types::limits::{MAX_PAYLOAD_BYTES, MAX_RECEIPT_BYTES, MAX_VALIDATOR_COUNT};
use kiravale_types::receipt::{
    FalseRead, ReadReceipt, SearchQuery, ServedContent, ServedEntry, ServedSearch,
};
use kiravale_types::{
    Batch, CertifiedHead, Clearance, CommitCertificate, ConductRecord, Digest, Epoch, Header,
    Height, Position, Request, SecretKey, Signature, ValidatorIndex, Vote, VoteKind,
};

use crate::support::{CONSORTIUM, build_certificate};

const ACCUSED: ValidatorIndex = ValidatorIndex(2);
const FIXTURE: &str = include_str!("fixtures/evidence.json");

fn build_examples(epoch: Epoch, clearance_head: Digest) -> [Evidence; 4] {
    [
        CONSORTIUM.sign_conflicting_votes(ACCUSED, epoch),
        CONSORTIUM.sign_conflicting_batches(ACCUSED, clearance_head),
        CONSORTIUM.sign_invalid_batch(ACCUSED, clearance_head),
        CONSORTIUM.sign_false_response(ACCUSED, build_certificate().head, 0..1),
    ]
}

fn verify_evidence(evidence: &Evidence) -> Result<ValidatorIndex, EvidenceError> {
    let in_ledger = evidence.verify_in_ledger(&CONSORTIUM.committee);
    assert_eq!(evidence.verify(&CONSORTIUM.committee).is_ok(), in_ledger.is_ok());
    in_ledger
}

fn verify_offense(offense: Offense) -> Result<ValidatorIndex, EvidenceError> {
    verify_evidence(&CONSORTIUM.build_evidence(ACCUSED, offense))
}

fn sign_request(number: usize, payload_bytes: usize) -> Request {
    let content = TestConsortium::build_content(number as u128, &vec![7; payload_bytes]);
    CONSORTIUM.sign_request(0, &content)
}

fn sign_batch(requests: &[Request]) -> Batch {
    CONSORTIUM.sign_first_batch(ACCUSED, Digest::ZERO, requests)
}

fn sign_receipt(head: Arc<CertifiedHead>, content: ServedContent) -> FalseRead {
    let receipt = ReadReceipt { recent_head: Digest::ZERO, head: Some(head), content };
    let key = &CONSORTIUM.validator_keys[ACCUSED.as_usize()];
    receipt.sign(CONSORTIUM.committee.get_ledger_id(), key).into()
}

#[test]
fn each_kind_verifies_and_keeps_its_format() {
    let examples = build_examples(Epoch(1), Digest::ZERO);
    for evidence in &examples {
        assert_eq!(verify_evidence(evidence), Ok(ACCUSED));
        assert_eq!(decode(&encode(evidence)).as_ref(), Ok(evidence));
    }
    assert_eq!(format_json(&examples), FIXTURE);
    assert_eq!(parse_json::<[Evidence; 4]>(FIXTURE).unwrap(), examples);
}

#[test]
fn evidence_convicts_no_other_key_and_no_changed_byte_convicts_another() {
    for evidence in build_examples(Epoch(1), Digest::ZERO) {
        let accused = CONSORTIUM.validator_keys[0].get_public_key();
        let redirected = Evidence { accused, ..evidence.clone() };
        assert_eq!(verify_evidence(&redirected), Err(EvidenceError::Signature));
        let bytes = encode(&evidence);
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            let is_valid = decode::<Evidence>(&changed)
                .is_ok_and(|changed| changed.verify(&CONSORTIUM.committee).is_ok());
            assert!(!is_valid, "byte {index} of {:?}", evidence.get_kind());
        }
    }
}

#[test]
fn only_one_kind_with_two_digests_or_finalize_and_nullify_conflict() {
    use VoteKind::{Abort, Accept, Commit, Finalize, Notarize, Nullify, Propose};
    let kinds = [Accept, Commit, Abort, Propose, Notarize, Finalize, Nullify];
    let is_conflict = |first: Vote, second: Vote| {
        let votes = [first, second].map(|vote| CONSORTIUM.sign(vote, ACCUSED).into());
        verify_offense(Offense::ConflictingVotes(votes)).is_ok()
    };
    for first_kind in kinds {
        let first = Vote { kind: first_kind, epoch: Epoch(1), round: 5, digest: Digest([1; 32]) };
        assert!(!is_conflict(first, first));
        for kind in kinds {
            let second = Vote { kind, digest: Digest([2; 32]), ..first };
            let expected = kind == first_kind
                || [(Finalize, Nullify), (Nullify, Finalize)].contains(&(first_kind, kind));
            assert_eq!(is_conflict(first, second), expected, "{first_kind:?} and {kind:?}");
            assert!(!is_conflict(first, Vote { round: 6, ..second }));
            assert!(!is_conflict(first, Vote { epoch: Epoch(2), ..second }));
        }
    }
}

#[test]
fn batches_conflict_only_in_one_slot() {
    let first = sign_batch(&[sign_request(1, 0)]).to_statement();
    assert!(verify_offense(Offense::ConflictingBatches([first.clone(), first.clone()])).is_err());
    let (mut next, mut restarted) = (first.body.clone(), first.body.clone());
    next.header.sequence += 1;
    restarted.header.incarnation.start_counter += 1;
    for body in [next, restarted] {
        let batches = [first.clone(), CONSORTIUM.sign(body, ACCUSED).into()];
        assert!(verify_offense(Offense::ConflictingBatches(batches)).is_err());
    }
}

/// The sizes put the invalid request at the start and the end of runs, and beside detached payloads.
#[test]
fn any_invalid_request_of_a_full_batch_yields_evidence_within_the_limit() {
    let sizes = [10, 65_000, 65_536, 0, MAX_PAYLOAD_BYTES, 65_537, 300, 60_000];
    let valid: Vec<_> =
        sizes.iter().enumerate().map(|(index, &it)| sign_request(index, it)).collect();
    let ledger_id = CONSORTIUM.committee.get_ledger_id();
    assert_eq!(InvalidBatch::find(&sign_batch(&valid), ledger_id), None);
    for (index, request) in valid.iter().enumerate() {
        let (envelope, mut payload) = (request.to_envelope(), request.get_payload().to_vec());
        let mut variants = vec![Request::assemble(&envelope, &Signature([0; 64]), &payload)];
        if let Some(byte) = payload.last_mut() {
            *byte ^= 1;
            variants.push(Request::assemble(&envelope, &request.get_signature(), &payload));
        }
        for variant in variants {
            let mut requests = valid.clone();
            requests[index] = variant.unwrap();
            let invalid = InvalidBatch::find(&sign_batch(&requests), ledger_id).unwrap();
            assert!(encode(&invalid).len() < MAX_EVIDENCE_BYTES * 3 / 5);
            assert_eq!(
                verify_offense(Offense::InvalidBatch(invalid)),
                Ok(ACCUSED),
                "request {index}"
            );
        }
    }
}

/// A client can choose a payload that parses as an invalid request.
#[test]
fn no_part_of_a_valid_batch_is_evidence() {
    let filler = sign_request(0, 70_000);
    let embedded =
        Request::assemble(&filler.to_envelope(), &Signature([0; 64]), filler.get_payload());
    let embedded = embedded.unwrap().as_bytes().clone();
    let carrier = CONSORTIUM.sign_request(0, &TestConsortium::build_content(1, &embedded));
    let requests = [sign_request(2, 10), carrier, sign_request(3, 10)];
    let batch = sign_batch(&requests).to_statement();
    let first_run = [&requests[0].as_bytes()[..], requests[1].get_signed_envelope()].concat();
    assert_eq!(batch.body.runs[0].requests, Digest::hash_bytes(&first_run));
    for run in [first_run, requests[2].as_bytes().to_vec(), embedded.to_vec()] {
        for (run_index, request_index) in
            (0..3).flat_map(|run| (0..3).map(move |index| (run, index)))
        {
            let invalid =
                InvalidBatch { batch: batch.clone(), run_index, run: run.clone(), request_index };
            let result = verify_offense(Offense::InvalidBatch(invalid));
            assert!(matches!(result, Err(EvidenceError::NoOffense(_))), "{result:?}");
        }
    }
}

#[test]
fn correct_receipt_is_no_evidence() {
    let certificate = build_certificate();
    let entry = ServedEntry::hash_entry(&certificate.entry, certificate.merkle_path);
    let read = sign_receipt(certificate.head, ServedContent::Entry(entry));
    let evidence = Evidence::from_false_read(&CONSORTIUM.committee, read, None);
    assert_eq!(
        verify_evidence(&evidence),
        Err(EvidenceError::NoOffense("the response is correct"))
    );
}

/// A liar can pad its proof to any length.
#[test]
fn largest_receipt_that_counts_as_signed_yields_evidence_within_the_limit() {
    let consortium = TestConsortium::new(MAX_VALIDATOR_COUNT, 1);
    let (committee, certificate) = (&consortium.committee, build_certificate());
    let header = Header { validator_set_hash: committee.get_hash(), ..certificate.head.header };
    let votes =
        consortium.sign_by_many(consortium.certify_header(header).votes.body, MAX_VALIDATOR_COUNT);
    let head = Arc::new(CertifiedHead { header, votes });
    let sign_padded = |hash_count| {
        let entry = ServedEntry::hash_entry(&certificate.entry, vec![Digest::ZERO; hash_count]);
        let (recent_head, content) = (header.compute_hash(), ServedContent::Entry(entry));
        let receipt = ReadReceipt { recent_head, head: Some(head.clone()), content };
        receipt.sign(committee.get_ledger_id(), &consortium.validator_keys[0])
    };
    let hash_count = (MAX_RECEIPT_BYTES - encode(&sign_padded(0).body).len()) / 32;
    assert!(!sign_padded(hash_count + 1).verify_signature(committee.get_ledger_id()));
    let omitted =
        CommitCertificate::new(certificate.entry.clone(), vec![Digest::ZERO; 64], head.clone());
    let read =
        FalseRead { receipt: sign_padded(hash_count), omitted: Some(Box::new((&omitted).into())) };
    let evidence = Evidence::from_false_read(committee, read, Some(head.clone()));
    assert_eq!(evidence.verify_in_ledger(committee), Ok(ValidatorIndex(0)));
}

#[test]
fn unknown_key_or_validator_set_is_undecided_offline() {
    let (committee, head) = (&CONSORTIUM.committee, build_certificate().head);
    let mut read = sign_receipt(head.clone(), ServedContent::Head);
    read.receipt.body.head = Some(Arc::new(CertifiedHead {
        header: Header { validator_set_hash: Digest([9; 32]), ..head.header },
        votes: head.votes.clone(),
    }));
    let sign_as = |key| {
        let receipt = read.receipt.body.clone().sign(committee.get_ledger_id(), key);
        Evidence::from_false_read(committee, receipt.into(), None)
    };
    let evidence = sign_as(&CONSORTIUM.validator_keys[ACCUSED.as_usize()]);
    assert!(evidence.verify(committee).unwrap_err().is_undecided());
    assert_eq!(evidence.verify_in_ledger(committee), Ok(ACCUSED));
    let stranger = SecretKey::from_seed([1; 32]);
    assert!(sign_as(&stranger).verify_in_ledger(committee).unwrap_err().is_undecided());
}

#[test]
fn receipt_cannot_be_dated_by_another_or_an_uncertified_head() {
    let head = build_certificate().head;
    let header = Header { height: Height(1000), ..head.header };
    let mut redated = CONSORTIUM.sign_false_response(ACCUSED, head.clone(), 0..1);
    let Offense::FalseResponse(response) = &mut redated.offense else { unreachable!() };
    response.recent_head = Some(Arc::new(CONSORTIUM.certify_header(header)));
    let uncertified = Arc::new(CertifiedHead { header, votes: head.votes.clone() });
    for evidence in [redated, CONSORTIUM.sign_false_response(ACCUSED, uncertified, 0..1)] {
        assert!(matches!(verify_evidence(&evidence), Err(EvidenceError::NoOffense(_))));
    }
}

#[test]
fn evidence_is_new_only_after_the_last_clearance() {
    let (height, head) = (build_certificate().head.header.height, Digest([5; 32]));
    let get_standings = |examples: &[Evidence; 4], clearance, epoch| {
        let record = ConductRecord { clearance, ..ConductRecord::default() };
        examples.each_ref().map(|evidence| evidence.get_standing(&record, Epoch(epoch)))
    };
    let (old, current) = (build_examples(Epoch(2), Digest::ZERO), build_examples(Epoch(3), head));
    assert_eq!(get_standings(&old, None, 2), [Standing::New; 4]);
    assert_eq!(get_standings(&old, None, 1)[0], Standing::NotCurrent);
    let clearance = Clearance { epoch: Epoch(2), height, head };
    assert_eq!(get_standings(&current, Some(clearance), 3), [Standing::New; 4]);
    let clearance = Clearance { height: height.next(), ..clearance };
    assert_eq!(get_standings(&old, Some(clearance), 3), [Standing::NotCurrent; 4]);
}

/// The accuser forges the omitted entry under a head that names the retired set of the served head.
#[test]
fn forged_omission_under_a_retired_sets_hash_convicts_nobody() {
    let committee = CONSORTIUM.change_validator_set(Height(5), &[3, 2, 1, 0]).0.committee;
    let head = CONSORTIUM.certify_single_entry(Height(1), sign_request(1, 0)).head;
    let mut forged = CONSORTIUM.certify_single_entry(Height(9), sign_request(2, 0));
    Arc::make_mut(&mut forged.head).votes.signatures.clear();
    let query = SearchQuery::Request(forged.entry.request.get_key());
    let mut read =
        sign_receipt(head, ServedContent::Search(ServedSearch::new_empty(query, Position(1))));
    read.omitted = Some(Box::new((&forged).into()));
    let evidence = Evidence::from_false_read(&committee, read, None);
    assert!(evidence.verify_in_ledger(&committee).is_err());
    // A block of protocol 4 must have the entries that release 0.4.0 gives it.
    assert_eq!(evidence.verify_with_rules(&committee, Some(RuleVersion::Fourth)), Ok(()));
}

/// A candidate signs its Match with a key that only the next set has.
#[test]
fn certificate_of_a_candidates_entry_verifies_with_and_without_the_next_set() {
    let key = SecretKey::from_seed([9; 32]);
    let names = CONSORTIUM.committee.get_validators().iter().map(|it| it.name.clone());
    let members = names.zip(CONSORTIUM.validator_keys.clone()).chain([("new".into(), key.clone())]);
    let addresses =
        kiravale_types::Addresses { peer_address: "new:1".into(), api_address: "new:2".into() };
    let sets = [
        CONSORTIUM.committee.clone(),
        CONSORTIUM.replace_validators(Height(5), members.collect(), Some(addresses)).0.committee,
    ];
    let content = TestConsortium::build_content(1, b"");
    let request = Request::sign(*sets[0].get_ledger_id(), &key, &content).unwrap();
    for reader_set in &sets {
        let member = reader_set.find_member_name(&key.get_public_key()).map(str::to_owned);
        let certificate = CONSORTIUM.certify_single_entry(Height(4), request.clone());
        let certificate = certificate.with_member(member, Vec::new(), reader_set);
        assert_eq!(sets.each_ref().map(|set| certificate.verify(set)), [Ok(()), Ok(())]);
    }
}
