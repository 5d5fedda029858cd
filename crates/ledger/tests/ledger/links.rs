//! R1 for an `after` that is a link.

use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_BLOCK_EXCLUSION_COUNT;
use kiravale_types::merkle::Frontier;
use kiravale_types::{BlockDraft, Entry, Header, Request, RequestContent, RequestId};

use crate::support::{
    CLIENT_COUNT, CONSORTIUM, TestLedger, assert_contents, build_draft, build_options,
    certify_state, flip_stream_byte, open_ledger, read_stream, sign_record,
};

fn sign_successor(client_index: usize, number: u128, predecessor: &Request) -> Request {
    let after = Some(predecessor.compute_link());
    let content = RequestContent { after, ..TestConsortium::build_content(number, b"") };
    CONSORTIUM.sign_request(client_index, &content).add_hint(predecessor.get_key().request_id)
}

fn sign_chain<const LENGTH: usize>() -> [Request; LENGTH] {
    let mut next = sign_record(0, 1);
    std::array::from_fn(|index| {
        let successor = sign_successor(0, index as u128 + 2, &next);
        std::mem::replace(&mut next, successor)
    })
}

/// Returns the id of each new entry.
fn commit_draft(test: &mut TestLedger, draft: &BlockDraft) -> Vec<u128> {
    let state = test.ledger.build(draft).unwrap().unwrap();
    test.blocks.extend(test.ledger.commit(&certify_state(&state)).unwrap());
    let entries = &test.blocks.last().unwrap().entries;
    entries.iter().map(|it| u128::from_be_bytes(it.get_key().request_id.0)).collect()
}

fn commit_requests(test: &mut TestLedger, requests: &[Request]) -> Vec<u128> {
    commit_draft(test, &build_draft(&test.ledger.get_chain_state(), requests))
}

#[test]
fn a_link_requires_the_copy_that_it_hashes() {
    let [first, second, third, fourth] = sign_chain();
    for other_copy in [sign_record(0, 2), sign_successor(0, 2, &sign_record(0, 9))] {
        let mut test = TestLedger::new(0);
        let requests =
            [sign_record(0, 9), other_copy, second.clone(), third.clone(), fourth.clone()];
        assert_eq!(commit_requests(&mut test, &requests), [9, 2]);
        assert!(commit_requests(&mut test, &requests).is_empty());
        assert_eq!(
            commit_requests(&mut test, &[first.clone(), sign_successor(0, 3, &first)]),
            [1, 3]
        );
    }
}

#[test]
fn a_link_is_skipped_without_its_hint_and_for_another_member() {
    let [first, second] = sign_chain();
    let mut test = TestLedger::new(0);
    let wrong_hint = second.add_hint(RequestId(9u128.to_be_bytes()));
    let other_member = sign_successor(1, 3, &first);
    let requests = [first, sign_record(0, 9), second.strip_hint(), wrong_hint, other_member];
    assert_eq!(commit_requests(&mut test, &requests), [1, 9]);
    assert!(Request::parse(second.as_bytes().clone()).is_err(), "an entry has no hint");
    assert_eq!(commit_requests(&mut test, &[second]), [2]);
}

#[test]
fn a_link_finds_its_predecessor_in_the_block_in_an_ancestor_and_on_disk() {
    let requests: [_; 5] = sign_chain();
    let mut test = TestLedger::new(0);
    let draft = build_draft(&test.ledger.get_chain_state(), &requests[..2]);
    let parent = test.ledger.build(&draft).unwrap().unwrap();
    assert_eq!(commit_draft(&mut test, &build_draft(&parent, &requests[2..3])), [3]);
    assert_eq!(commit_requests(&mut test, &requests[..4]), [4]);
    test.commit_blocks(100);
    let mut test = test.reopen_ledger();
    assert_eq!(commit_requests(&mut test, &requests), [5]);
    assert_contents(&test.ledger, &test.blocks);
}

#[test]
fn an_edited_predecessor_changes_no_build() {
    let requests: [_; 3] = sign_chain();
    let mut test = TestLedger::new(0);
    commit_requests(&mut test, &requests[..2]);
    test.commit_blocks(100);
    let mut test = test.reopen_ledger();
    let after = requests[0].compute_link().0;
    let offset = read_stream(test.directory.path()).windows(16).position(|it| it == after);
    flip_stream_byte(test.directory.path(), offset.unwrap() as u64);
    let mut edited_after = RequestId(after);
    edited_after.0[0] ^= 1;
    let content =
        RequestContent { after: Some(edited_after), ..TestConsortium::build_content(2, b"") };
    let link_to_edit = sign_successor(0, 4, &CONSORTIUM.sign_request(0, &content));
    assert_eq!(commit_requests(&mut test, &[link_to_edit, requests[2].clone()]), [3]);
}

#[test]
fn links_match_in_merged_and_rebuilt_indexes() {
    for is_rebuilt in [false, true] {
        let (directory, blocks) = TestLedger::new(200).close_ledger();
        if is_rebuilt {
            std::fs::remove_dir_all(directory.path().join("index")).unwrap();
        }
        let entries = blocks.iter().flat_map(|block| &block.entries).enumerate();
        let requests =
            Vec::from_iter(entries.map(|(index, entry)| {
                sign_successor(index % CLIENT_COUNT, index as u128 + 1, entry)
            }));
        let mut test = TestLedger {
            ledger: open_ledger(directory.path(), build_options()),
            directory,
            blocks,
        };
        assert_eq!(commit_requests(&mut test, &requests).len(), requests.len());
    }
}

#[test]
fn wrong_hints_delay_no_other_request() {
    let [first, second] = sign_chain();
    let mut test = TestLedger::new(0);
    commit_requests(&mut test, &[first, sign_record(0, 9), sign_record(1, 1)]);
    let mut requests = vec![second.add_hint(RequestId(9u128.to_be_bytes())); 100];
    requests.extend([second, sign_successor(1, 3, &sign_record(1, 1))]);
    assert!(commit_requests(&mut test, &requests[..100]).is_empty());
    assert_eq!(commit_requests(&mut test, &requests), [2, 3]);
}

fn sign_exclusive(client_index: usize, number: u128, excluded_numbers: [u128; 2]) -> Request {
    let request_ids = excluded_numbers.map(|it| RequestId(it.to_be_bytes()));
    let after = Some(RequestId::new_exclusion(&request_ids));
    let content = RequestContent { after, ..TestConsortium::build_content(number, b"") };
    CONSORTIUM.sign_request(client_index, &content).add_hints(&request_ids)
}

/// Commits the block of `requests` for which an earlier release has voted, and which has `entries`.
fn commit_voted_block(test: &mut TestLedger, requests: &[Request], entries: &[Request]) {
    let draft = build_draft(&test.ledger.get_chain_state(), requests);
    let current = test.ledger.build(&draft).unwrap().unwrap().header;
    let mut tree = Frontier::default();
    for block in &test.blocks {
        let header = block.get_header();
        tree.append_leaves(Entry::hash_leaves(header.height, header.timestamp, &block.entries));
    }
    tree.append_leaves(Entry::hash_leaves(current.height, current.timestamp, entries));
    let entry_count = test.ledger.get_chain_state().header.entry_count + entries.len() as u64;
    let voted = Header {
        entry_count,
        tree_root: tree.compute_root(),
        inputs_digest: draft.inputs.compute_earlier_digest(),
        ..current
    };
    commit_draft(test, &BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft });
    assert_eq!(test.ledger.get_chain_state().header, voted);
}

#[test]
fn neither_admission_nor_a_new_block_accepts_an_exclusion() {
    let request = sign_exclusive(0, 1, [1, 2]);
    assert!(request.check_hint().is_err());
    assert!(commit_requests(&mut TestLedger::new(0), &[request]).is_empty());
}

#[test]
fn a_voted_exclusion_admits_one_of_its_ids_with_any_hints() {
    let [first, second] = [1, 2].map(|number| sign_exclusive(0, number, [1, 2]));
    let wrong_hints = second.add_hints(&[second.get_key().request_id; 2]);
    let one_hint = second.add_hint(first.get_key().request_id);
    let mut requests = [first, second.strip_hint(), wrong_hints, one_hint, second];
    let mut test = TestLedger::new(0);
    commit_voted_block(&mut test, &requests, &requests[..1]);
    test.commit_blocks(100);
    requests[0] = sign_exclusive(0, 3, [3, 4]);
    commit_voted_block(&mut test.reopen_ledger(), &requests, &requests[..1]);
}

#[test]
fn a_voted_exclusion_ignores_entries_with_another_after_or_member() {
    for earlier in [sign_record(0, 1), sign_exclusive(0, 1, [1, 3]), sign_exclusive(1, 1, [1, 2])] {
        let requests = [earlier, sign_exclusive(0, 2, [1, 2])];
        commit_voted_block(&mut TestLedger::new(0), &requests, &requests);
    }
}

#[test]
fn a_voted_block_limits_the_exclusions_of_each_member() {
    let numbers = 0..=MAX_BLOCK_EXCLUSION_COUNT as u128;
    let mut requests = Vec::from_iter(numbers.map(|it| sign_exclusive(0, it, [it; 2])));
    requests.push(sign_exclusive(1, 1000, [1000; 2]));
    let (mut test, mut entries) = (TestLedger::new(0), requests.clone());
    let excess_request = entries.remove(MAX_BLOCK_EXCLUSION_COUNT);
    commit_voted_block(&mut test, &requests, &entries);
    commit_voted_block(&mut test, &requests, &[excess_request]);
}

#[test]
fn a_voted_block_of_protocol_2_takes_a_link_for_a_label() {
    let entries = [sign_successor(0, 2, &sign_record(0, 1)).strip_hint()];
    let mut test = TestLedger::new(0);
    let draft = build_draft(&test.ledger.get_chain_state(), &entries);
    let current = test.ledger.build(&draft).unwrap().unwrap().header;
    assert_eq!(current.entry_count, 0);
    let mut tree = Frontier::default();
    tree.append_leaves(Entry::hash_leaves(current.height, current.timestamp, &entries));
    let voted = Header {
        entry_count: 1,
        tree_root: tree.compute_root(),
        inputs_digest: draft.inputs.compute_earlier_digest(),
        ..current
    };
    let draft = BlockDraft { voted_hash: Some(voted.compute_hash()), ..draft };
    assert_eq!(test.ledger.build(&draft).unwrap().unwrap().header, voted);
}
