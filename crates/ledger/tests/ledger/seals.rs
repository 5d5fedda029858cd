//! A validator that missed a seal gets it, although it cannot apply the blocks after it (G5, G7).

use std::sync::Arc;

use kiravale_ledger::{Ledger, LedgerOptions, LedgerSource};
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

#[test]
fn protocol_of_the_head_is_read_without_opening_the_ledger() {
    for protocol in [INITIAL_PROTOCOL, PROTOCOL_VERSION] {
        let TestLedger { mut ledger, directory, .. } = TestLedger::new(0);
        let has_own_protocol = || {
            let committee = CONSORTIUM.committee.clone();
            LedgerSource::has_head_of_protocol(directory.path(), committee, PROTOCOL_VERSION)
                .unwrap()
        };
        let draft = build_draft(&ledger.get_chain_state(), &[]);
        let header = ledger.build(&draft).unwrap().unwrap().header;
        let state = ledger.build(&force_protocol(draft, header, protocol)).unwrap().unwrap();
        ledger.commit(&certify_state(&state)).unwrap();
        for _ in 0..20 {
            assert_eq!(has_own_protocol(), protocol == PROTOCOL_VERSION);
            commit_blocks(&mut ledger, 1);
        }
    }
}
