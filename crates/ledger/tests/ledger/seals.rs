//! A validator that missed a seal gets it, although it cannot apply the blocks after it (G5, G7).

use std::fs;
use std::sync::Arc;

use kiravale_ledger::{Ledger, LedgerOptions, read_protocol};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::Evidence;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use kiravale_types::merkle::Frontier;
use kiravale_types::receipt::{FalseRead, ReadReceipt, SearchQuery, ServedContent, ServedSearch};
use kiravale_types::{
    BlockDraft, Committee, Digest, Entry, EntryKind, Header, Height, Position, Request,
    RequestContent,
};
use tempfile::TempDir;

use crate::recovery::commit_set_change;
use crate::support::*;

/// With the default options, no sparse certificate is due within a test.
fn open_empty_ledger(committee: &Arc<Committee>) -> (Ledger, TempDir) {
    let directory = create_directory();
    (
        Ledger::open(directory.path(), committee.clone(), LedgerOptions::default()).unwrap(),
        directory,
    )
}

#[test]
fn source_that_imported_a_seal_ends_its_range_there() {
    let consortium = TestConsortium::new(5, 0);
    let (mut founder, _directory) = open_empty_ledger(&consortium.committee);
    let seal = commit_set_change(&mut founder, &consortium).header;
    let seal_end = founder.get_reader().get_byte_count();
    let next_set = founder.find_next_set().unwrap().unwrap();
    founder.adopt_committee(next_set.clone()).unwrap();
    let (incoming, _) = consortium.change_validator_set(seal.height, &[0, 1, 2, 3]);
    let head =
        founder.build(&build_draft(&founder.get_chain_state(), &[])).unwrap().unwrap().header;
    founder.commit(&incoming.certify_header(head).into()).unwrap();

    let (mut source, _directory) = open_empty_ledger(&next_set);
    let reader = founder.get_reader();
    let range = reader.export_range(0, u64::MAX).unwrap().unwrap();
    let entries = reader.read_range(Position(0), u64::MAX, u64::MAX, &head).unwrap().entries;
    let requests = entries.into_iter().map(|entry| entry.request);
    source.import_range(range.attach_entries(requests).unwrap()).unwrap();
    for (offset, byte_count, min_set_number, expected_head) in [
        (0, u64::MAX, 0, seal),
        (seal_end - 1, 1, 0, seal),
        (seal_end, 1, 0, head),
        (0, u64::MAX, 1, head),
    ] {
        let range = source.get_reader().export_range_to_seal(offset, byte_count, min_set_number);
        let range = range.unwrap().unwrap();
        assert_eq!((*range.get_last_header(), range.has_tail()), (expected_head, false));
    }
}

/// Release 0.4.0 refuses any later version than 4, in byte 7 of the format file.
#[test]
fn format_file_states_the_protocol_of_the_blocks() {
    for (protocol, expected_version) in [(INITIAL_PROTOCOL, 4), (5, 5), (PROTOCOL_VERSION, 5)] {
        let mut test = TestLedger::new(0);
        let path = test.directory.path().to_owned();
        let empty_format = fs::read(path.join("format")).unwrap();
        let assert_format = |test: &TestLedger| {
            assert_eq!(read_protocol(&path).unwrap(), protocol);
            assert_eq!(fs::read(path.join("format")).unwrap()[7], expected_version);
            test.ledger.get_reader().check_ledger().unwrap();
            assert_eq!(test.ledger.get_reader().get_damage_log().get_finding_count(), 0);
        };
        let draft = build_draft(&test.ledger.get_chain_state(), &[]);
        let header = test.ledger.build(&draft).unwrap().unwrap().header;
        let state = test.ledger.build(&force_protocol(draft, header, protocol)).unwrap().unwrap();
        test.ledger.commit(&certify_state(&state)).unwrap();
        for _ in 0..20 {
            assert_format(&test);
            commit_blocks(&mut test.ledger, 1);
        }
        test = test.reopen_ledger();
        assert_format(&test);
        fs::write(path.join("format"), empty_format).unwrap();
        assert_format(&test.reopen_ledger());
    }
}

#[test]
fn ledger_of_a_later_protocol_is_refused() {
    let (directory, _) = TestLedger::new(1).close_ledger();
    let path = directory.path().join("format");
    let mut bytes = fs::read(&path).unwrap();
    let content_bytes = bytes.len() - 4;
    bytes[48..50].copy_from_slice(&(PROTOCOL_VERSION + 1).to_le_bytes());
    let checksum = crc32fast::hash(&bytes[..content_bytes]);
    bytes[content_bytes..].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    let error =
        Ledger::open(directory.path(), CONSORTIUM.committee.clone(), build_options()).unwrap_err();
    assert!(error.to_string().contains("has blocks of protocol"), "{error}");
    assert_eq!(fs::read(path).unwrap(), bytes);
}

/// The accuser gives the omitted entry's head the set hash of the served head, which is of a retired set.
#[test]
fn forged_omission_is_recorded_only_in_a_block_that_release_0_4_0_has_certified() {
    let consortium = TestConsortium::new(5, 1);
    let (ledger_id, keys) = (consortium.committee.get_ledger_id(), &consortium.validator_keys);
    let (mut ledger, _directory) = open_empty_ledger(&consortium.committee);
    let draft = build_draft(&ledger.get_chain_state(), &[]);
    let header = ledger.build(&draft).unwrap().unwrap().header;
    let state = ledger.build(&force_protocol(draft, header, INITIAL_PROTOCOL)).unwrap().unwrap();
    ledger.commit(&consortium.certify_header(state.header).into()).unwrap();
    commit_set_change(&mut ledger, &consortium);
    ledger.adopt_committee(ledger.find_next_set().unwrap().unwrap()).unwrap();
    let parent = ledger.get_chain_state();
    assert_eq!(parent.get_child_protocol(), INITIAL_PROTOCOL);

    let certify_record = |height, number| {
        let request = consortium.sign_request(0, &TestConsortium::build_content(number, b""));
        consortium.certify_single_entry(Height(height), request)
    };
    let mut forged = certify_record(9, 2);
    Arc::make_mut(&mut forged.head).votes.signatures.clear();
    let query = SearchQuery::Request(forged.entry.request.get_key());
    let content = ServedContent::Search(ServedSearch::new_empty(query, Position(1)));
    let head = Some(certify_record(1, 1).head);
    let receipt =
        ReadReceipt { recent_head: Digest::ZERO, head, content }.sign(ledger_id, &keys[2]);
    let read = FalseRead { omitted: Some(Box::new((&forged).into())), ..receipt.into() };
    let payload = encode(&Evidence::from_false_read(ledger.get_committee(), read, None));
    let content =
        RequestContent { kind: EntryKind::Evidence, ..TestConsortium::build_content(3, &payload) };
    let request = Request::sign(*ledger_id, &keys[0], &content).unwrap();
    let draft = build_draft(&parent, std::slice::from_ref(&request));
    let state = ledger.build(&draft).unwrap().unwrap();
    assert!(state.convictions.is_empty());

    let mut frontier = Frontier::default();
    let reader = ledger.get_reader();
    let mut entries = reader.read_range(Position(0), 99, u64::MAX, &parent.header).unwrap().entries;
    let Header { height, timestamp, entry_count, .. } = state.header;
    entries.push(Entry { position: Position(entry_count), height, timestamp, request });
    frontier.append_leaves(entries.iter().map(Entry::compute_leaf_hash).collect());
    let (entry_count, tree_root) = (entry_count + 1, frontier.compute_root());
    let voted_hash = Some(Header { entry_count, tree_root, ..state.header }.compute_hash());
    let state = ledger.build(&BlockDraft { voted_hash, ..draft }).unwrap().unwrap();
    assert_eq!((Some(state.head), state.convictions.len()), (voted_hash, 1));
}
