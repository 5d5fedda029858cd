//! A ledger that four validators have founded stores the certificates of far larger sets.

use std::fs;
use std::path::Path;

use kiravale_ledger::{DirectoryKind, Ledger, emulate_power_loss};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::Addresses;
use kiravale_types::limits::MAX_VALIDATOR_COUNT;
use kiravale_types::{CertifiedHead, Height};

use crate::file_editor::find_record_bytes;
use crate::repair::{repair_ledger, scan_directory};
use crate::support::*;

const BLOCK_COUNT: u64 = 31;
const OVERFLOW_FILE: &str = "certificates.00000000";
const OVERFLOW_SLOT_BYTES: u64 = 16_384;

/// Returns a ledger whose every block has the votes of all `validator_count` validators.
fn create_ledger(validator_count: usize) -> TestLedger {
    let keys = TestConsortium::new(validator_count, 0).validator_keys.into_iter();
    let members = keys.enumerate().map(|(index, key)| (format!("member-{index}"), key)).collect();
    let addresses =
        Addresses { peer_address: "127.0.0.1:1".into(), api_address: "127.0.0.1:2".into() };
    let (consortium, _) = CONSORTIUM.replace_validators(Height(0), members, Some(addresses));
    let mut test = TestLedger::new(0);
    test.ledger.adopt_committee(consortium.committee.clone()).unwrap();
    for _ in 0..BLOCK_COUNT {
        let parent = test.ledger.get_chain_state();
        let head = consortium.certify_header(build_next_block(&mut test.ledger, &parent).header);
        let votes = consortium.sign_by_many(head.votes.body, validator_count);
        test.blocks.extend(test.ledger.commit(&CertifiedHead { votes, ..head }.into()).unwrap());
    }
    test
}

/// Returns the number of votes in each stored certificate.
fn list_vote_counts(ledger: &Ledger) -> Vec<usize> {
    let range = ledger.get_reader().export_range(0, u64::MAX).unwrap().unwrap().into_header();
    assert_eq!(range.blocks.len() as u64, BLOCK_COUNT);
    range.heads.iter().map(|head| head.votes.signatures.len()).collect()
}

fn assert_intact(directory: &Path, expected_count: usize) {
    scan_directory(directory).unwrap();
    let ledger = open_ledger(directory, build_options());
    ledger.get_reader().check_ledger().unwrap();
    let counts = list_vote_counts(&ledger);
    assert!(counts.len() > 5 && counts.iter().all(|count| *count == expected_count), "{counts:?}");
    assert_eq!(ledger.get_reader().get_damage_log().take_record(), None);
}

#[test]
fn certificates_of_every_length_survive_a_kill_a_power_loss_and_a_copy() {
    for validator_count in [64, 65, 127, MAX_VALIDATOR_COUNT] {
        let (directory, _) = create_ledger(validator_count).close_ledger();
        assert_intact(directory.path(), validator_count);
        emulate_power_loss(directory.path()).unwrap();
        assert_intact(directory.path(), validator_count);
        assert_eq!(directory.path().join(OVERFLOW_FILE).exists(), validator_count > 64);
        let mut copy = TestLedger::new(0);
        copy.ledger.copy_blocks(&open_source(directory.path()), |_| {}).unwrap();
        assert_intact(copy.close_ledger().0.path(), validator_count);
    }
    assert!(DirectoryKind::Ledger.has_file_name(OVERFLOW_FILE));
}

#[test]
fn damaged_or_missing_overflow_is_reported_and_fetched() {
    let source = create_ledger(100);
    let edits: [fn(&Path); 2] =
        [|path| flip_byte(path, OVERFLOW_SLOT_BYTES + 7), |path| fs::remove_file(path).unwrap()];
    for (edit, is_closed) in itertools::iproduct!(edits, [false, true]) {
        let mut test = create_ledger(100).reopen_ledger();
        edit(&test.directory.path().join(OVERFLOW_FILE));
        if is_closed {
            test = test.reopen_ledger();
        }
        assert!(repair_ledger(&test.ledger, &source) > 0);
        assert!(test.ledger.get_reader().get_damage_log().take_record().is_some());
        assert_intact(test.close_ledger().0.path(), 100);
    }
}

#[test]
fn every_edited_field_of_an_overflow_slot_is_fetched() {
    const SIGNER_BYTES: usize = 66;
    const OVERFLOW_BYTES: usize = 2 * SIGNER_BYTES;
    let source = create_ledger(66);
    let (original, _) = create_ledger(66).reopen_ledger().close_ledger();
    let records = fs::read(original.path().join("certificates")).unwrap();
    let record_bytes = find_record_bytes(&records).unwrap();
    // The index and the two halves of the signature of each signer.
    let offsets = [0, 2, 34].into_iter().flat_map(|it| [it, SIGNER_BYTES + it]);
    for (index, offset) in itertools::iproduct!([0, records.len() / record_bytes - 1], offsets) {
        let directory = copy_directory(original.path());
        let path = directory.path().join(OVERFLOW_FILE);
        let mut content = fs::read(&path).unwrap();
        let slot = &mut content[index * OVERFLOW_SLOT_BYTES as usize..];
        let record = &records[index * record_bytes..][..record_bytes - 4];
        let compute_checksum = |slot: &[u8]| {
            (crc32fast::hash(&[record, &slot[..OVERFLOW_BYTES]].concat()) ^ index as u32)
                .to_le_bytes()
        };
        assert_eq!(slot[OVERFLOW_BYTES..][..4], compute_checksum(slot));
        slot[offset] ^= 1;
        let checksum = compute_checksum(slot);
        slot[OVERFLOW_BYTES..][..4].copy_from_slice(&checksum);
        fs::write(path, content).unwrap();
        repair_ledger(&open_ledger(directory.path(), build_options()), &source);
        assert_intact(directory.path(), 66);
    }
}

#[test]
fn long_certificates_are_retained_while_a_segment_is_missing() {
    let (directory, _) = create_ledger(100).reopen_ledger().close_ledger();
    let (directory, path) = (directory.path(), get_segment_path(directory.path(), 1));
    let segment = fs::read(&path).unwrap();
    fs::remove_file(&path).and_then(|()| fs::remove_dir_all(directory.join("index"))).unwrap();
    assert!(open_ledger(directory, build_options()).get_lost_positions().is_some());
    assert!(directory.join("retained-certificates.00000000").exists());
    fs::write(path, segment).unwrap();
    drop(open_ledger(directory, build_options()));
    assert_intact(directory, 100);
    assert!(!directory.join("retained-certificates.00000000").exists());
}
