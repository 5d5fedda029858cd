//! The judgment of read receipts.

use std::sync::Arc;

use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::receipt::{
    FalseRead, OmittedEntry, ReadFault, ReadReceipt, SearchQuery, ServedContent, ServedEntry,
    ServedRange, ServedSearch, Verdict,
};
use kiravale_types::{CertificateError, Digest, Entry, Position, Request, merkle};

use crate::support::{
    CONSORTIUM, build_certificate, compute_reference_root, hash_subtree, sign_request,
};

fn build_entries() -> Vec<Entry> {
    let sample = build_certificate().entry;
    let build_entry = |index: u64| Entry {
        position: Position(index),
        request: sign_request(index.into()),
        ..sample
    };
    (0..5).map(build_entry).collect()
}

fn serve_range(start: u64, entries: &[Entry]) -> ServedContent {
    let leaves = Entry::compute_leaf_hashes(&build_entries());
    let end = start + entries.len() as u64;
    let proof = merkle::build_range_proof(start, end, 5, |tree| hash_subtree(&leaves, tree));
    ServedContent::Range(ServedRange::hash_entries(Position(start), entries, proof.unwrap()))
}

fn build_receipt(content: ServedContent) -> ReadReceipt {
    ReadReceipt { recent_head: Digest([7; 32]), head: Some(build_certificate().head), content }
}

fn sign_receipt(receipt: ReadReceipt) -> FalseRead {
    receipt.sign(CONSORTIUM.committee.get_ledger_id(), &CONSORTIUM.validator_keys[2]).into()
}

fn judge_accusation(accusation: &FalseRead) -> Verdict {
    let committee = &*CONSORTIUM.committee;
    assert_eq!(decode(&encode(accusation)).as_ref(), Ok(accusation));
    assert_eq!(&parse_json::<FalseRead>(&format_json(accusation)).unwrap(), accusation);
    accusation.judge_receipt(committee)
}

fn judge_content(content: ServedContent) -> Verdict {
    judge_accusation(&sign_receipt(build_receipt(content)))
}

#[test]
fn every_certified_range_and_entry_is_correct() {
    let entries = build_entries();
    let leaves = Entry::compute_leaf_hashes(&entries);
    for (start, end) in (0..5).flat_map(|start| (start + 1..=5).map(move |end| (start, end))) {
        let content = serve_range(start as u64, &entries[start..end]);
        let ServedContent::Range(range) = &content else { unreachable!() };
        let expected = [start, end].map(|count| compute_reference_root(&leaves[..count]));
        assert_eq!(range.compute_prefix_roots(), expected, "{start}..{end}");
        assert_eq!(judge_content(content), Verdict::Correct, "{start}..{end}");
    }
    let certificate = build_certificate();
    let entry = ServedEntry::hash_entry(&certificate.entry, certificate.merkle_path);
    assert_eq!(judge_content(ServedContent::Entry(entry)), Verdict::Correct);
}

#[test]
fn a_change_of_any_served_byte_or_of_the_order_is_a_fault() {
    let expected = Verdict::Faulty(ReadFault::Entries(1..4));
    let original = build_entries()[1..4].to_vec();
    for index in 0..original[1].request.as_bytes().len() {
        let mut bytes = original[1].request.as_bytes().to_vec();
        bytes[index] ^= 1;
        let Ok(request) = Request::parse(bytes.into()) else { continue };
        let mut entries = original.clone();
        entries[1].request = request;
        assert_eq!(judge_content(serve_range(1, &entries)), expected, "byte {index}");
    }
    let mut entries = original;
    entries.swap(0, 2);
    assert_eq!(judge_content(serve_range(1, &entries)), expected);
}

#[test]
fn entries_beyond_the_head_are_a_fault() {
    let entries = build_entries();
    let expected = Verdict::Faulty(ReadFault::Entries(5..6));
    assert_eq!(judge_content(serve_range(5, &entries[..1])), expected);
    let receipt = ReadReceipt { head: None, ..build_receipt(serve_range(0, &entries)) };
    assert_eq!(judge_accusation(&sign_receipt(receipt)), Verdict::Faulty(ReadFault::Entries(0..5)));
}

#[test]
fn an_uncertified_head_is_a_fault_unless_its_validator_set_is_unknown() {
    let mut receipt = build_receipt(ServedContent::Head);
    Arc::make_mut(receipt.head.as_mut().unwrap()).header.entry_count += 1;
    let expected = Verdict::Faulty(ReadFault::Head(CertificateError::OtherHeader));
    assert_eq!(judge_accusation(&sign_receipt(receipt.clone())), expected);
    Arc::make_mut(receipt.head.as_mut().unwrap()).header.validator_set_hash = Digest::ZERO;
    assert_eq!(judge_accusation(&sign_receipt(receipt)), Verdict::Undecided(Digest::ZERO));
}

#[test]
fn an_edited_receipt_proves_nothing() {
    let honest = sign_receipt(build_receipt(serve_range(0, &build_entries())));
    let mut redated = honest.clone();
    redated.receipt.body.recent_head = Digest::ZERO;
    let mut falsified = honest;
    falsified.receipt.body.content = serve_range(1, &build_entries()[..2]);
    assert_eq!(
        [judge_accusation(&redated), judge_accusation(&falsified)],
        [Verdict::Unsigned, Verdict::Unsigned]
    );
}

#[test]
fn only_a_certified_matching_entry_in_the_searched_range_proves_an_omission() {
    let certificate = build_certificate();
    let omitted = OmittedEntry::from(&certificate);
    let judge_search = |search: &ServedSearch, omitted: &OmittedEntry| {
        let accusation = sign_receipt(build_receipt(ServedContent::Search(search.clone())));
        judge_accusation(&FalseRead { omitted: Some(omitted.clone().into()), ..accusation })
    };
    let search = ServedSearch {
        query: SearchQuery::Trade("LC-1".to_owned()),
        start: Position(3),
        end: Position(5),
        positions: vec![Position(4)],
        entries: Vec::new(),
    };
    let expected = Verdict::Faulty(ReadFault::Omission(Position(3)));
    assert_eq!(judge_search(&search, &omitted), expected);
    let query = SearchQuery::Request(certificate.entry.request.get_key());
    assert_eq!(judge_search(&ServedSearch { query, ..search.clone() }, &omitted), expected);

    for honest in [
        ServedSearch { positions: vec![Position(3), Position(4)], ..search.clone() },
        ServedSearch { query: SearchQuery::Governance, ..search.clone() },
        ServedSearch { start: Position(4), ..search.clone() },
        ServedSearch { start: Position(0), end: Position(3), ..search.clone() },
        ServedSearch { query: SearchQuery::Trade("LC-2".to_owned()), ..search.clone() },
        ServedSearch { query: SearchQuery::Request(sign_request(9).get_key()), ..search.clone() },
    ] {
        assert_eq!(judge_search(&honest, &omitted), Verdict::Correct, "{honest:?}");
    }
    let mut unproven = omitted.clone();
    unproven.envelope.payload_length += 1;
    let mut uncertified = omitted;
    Arc::make_mut(&mut uncertified.head).votes.signatures.pop();
    assert_eq!(judge_search(&search, &unproven), Verdict::Correct);
    assert_eq!(judge_search(&search, &uncertified), Verdict::Correct);
}
