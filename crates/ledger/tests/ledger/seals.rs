//! A validator that missed a seal gets it, although it cannot apply the blocks after it (G5, G7).

use std::fs;
use std::sync::Arc;

use kiravale_ledger::{Ledger, LedgerOptions, read_protocol};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use kiravale_types::{Committee, Position};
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
    for (protocol, expected_version) in [(INITIAL_PROTOCOL, 4), (PROTOCOL_VERSION, 5)] {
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
