//! Lost sparse certificates, as a scan finds them and a copy replaces them.

use std::fs;
use std::path::Path;

use kiravale_ledger::{
    CertificateGap, ImportError, LedgerOptions, LedgerScanner, PlannedReopening, StorageKey,
    replace_erasure_key,
};
use tempfile::TempDir;

use crate::file_editor::{find_record_bytes, overwrite_bytes};
use crate::repair::{Peer, repair_ledger};
use crate::support::*;

/// Changes the content of `certificates`, whose record length is the second argument.
type Edit = fn(&mut Vec<u8>, usize);

const LOSSES: [Edit; 9] = [
    |bytes, length| bytes[..20 * length].fill(0),
    |bytes, length| bytes[5 * length..20 * length].fill(u8::MAX),
    |bytes, length| bytes[5 * length + 100] ^= 1,
    |bytes, length| [3, 9].into_iter().for_each(|index| bytes[index * length] ^= 1),
    |bytes, length| bytes.truncate(5 * length),
    |bytes, _| bytes.clear(),
    |bytes, length| overwrite_with_head(bytes, length, 0..1),
    |bytes, length| overwrite_with_head(bytes, length, 5..8),
    |bytes, length| {
        let head_index = bytes.len() / length - 1;
        overwrite_with_head(bytes, length, 0..head_index);
    },
];

fn overwrite_with_head(bytes: &mut [u8], record_bytes: usize, indexes: std::ops::Range<usize>) {
    let content = bytes[bytes.len() - record_bytes..bytes.len() - size_of::<u32>()].to_vec();
    indexes.for_each(|index| overwrite_bytes(bytes, index * record_bytes, &content));
}

fn find_gaps(directory: &Path) -> Vec<CertificateGap> {
    let mut scanner = LedgerScanner::open(directory, CONSORTIUM.committee.clone()).unwrap();
    scanner.try_for_each(|block| block.map(drop)).unwrap();
    scanner.get_certificate_gaps().to_vec()
}

/// No checkpoint is due, so only the test syncs.
fn build_idle_options() -> LedgerOptions {
    LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() }
}

/// Returns a ledger of `synced_count` durable blocks and `unsynced_count` later ones.
fn create_ledger(synced_count: u64, unsynced_count: u64) -> TempDir {
    let mut test = TestLedger::with_options(synced_count, build_idle_options());
    test.ledger.get_syncer().sync().unwrap();
    test.commit_blocks(unsynced_count);
    test.close_ledger().0
}

fn copy_with_edit(source: &Path, edit: impl FnOnce(&mut Vec<u8>, usize)) -> TempDir {
    let copy = copy_directory(source);
    let path = copy.path().join("certificates");
    let mut bytes = fs::read(&path).unwrap();
    let record_bytes = find_record_bytes(&bytes).unwrap();
    edit(&mut bytes, record_bytes);
    fs::write(path, bytes).unwrap();
    copy
}

fn refill_gaps(directory: &Path, source: &Path) {
    let ledger = open_ledger(directory, build_options());
    ledger.copy_certificates(source, &find_gaps(directory)).unwrap();
}

#[test]
fn lost_certificates_are_found_and_refilled_from_an_intact_source() {
    let (original, source) = (create_ledger(100, 0), create_ledger(31, 90));
    let shorter_source = create_ledger(3, 0);
    assert_eq!(find_gaps(original.path()), []);
    for (index, edit) in LOSSES.into_iter().enumerate() {
        let [copy, damaged_source] = [(); 2].map(|()| copy_with_edit(original.path(), edit));
        for source in [&damaged_source, &shorter_source, &source] {
            assert_ne!(find_gaps(copy.path()), [], "edit {index}");
            refill_gaps(copy.path(), source.path());
        }
        assert_eq!(find_gaps(copy.path()), [], "edit {index}");
        let ledger = open_ledger(copy.path(), build_options());
        let reader = ledger.get_reader();
        reader.check_ledger().unwrap();
        for offset in (0..reader.get_byte_count()).step_by(2000) {
            let range = reader.export_range(offset, 1).unwrap().unwrap().into_header();
            assert!(range.byte_count < 10_000, "edit {index}: {}", range.byte_count);
        }
    }
}

#[test]
fn a_power_loss_leaves_no_gap() {
    let synced_bytes = fs::read(create_ledger(50, 0).path().join("certificates")).unwrap().len();
    let original = create_ledger(50, 50);
    // The second write also tears the last synced sector.
    for start in [synced_bytes, synced_bytes - synced_bytes % 4096] {
        let copy = copy_with_edit(original.path(), |bytes, length| {
            bytes[start..synced_bytes + 5 * length].fill(0);
        });
        let mut scanner = open_source(copy.path()).accept_torn_writes().scan_blocks().unwrap();
        scanner.try_for_each(|block| block.map(drop)).unwrap();
        assert_eq!(scanner.get_certificate_gaps(), []);
        open_ledger(copy.path(), build_idle_options()).get_syncer().sync().unwrap();
        assert_eq!(find_gaps(copy.path()), []);
    }
}

#[test]
fn a_lost_last_certificate_leaves_no_gap_once_its_block_is_committed_again() {
    let directory = create_ledger(20, 1);
    drop(open_ledger(directory.path(), build_idle_options()));
    let copy =
        copy_with_edit(directory.path(), |bytes, length| bytes.truncate(bytes.len() - length));
    // The manifest has that certificate too, so its block must be lost as well.
    let length = read_stream(copy.path()).len() as u64 - 1;
    let path = get_segment_path(copy.path(), length / SEGMENT_BYTES);
    fs::File::options().write(true).open(path).unwrap().set_len(length % SEGMENT_BYTES).unwrap();
    let mut ledger = open_ledger(copy.path(), build_idle_options());
    assert_eq!(commit_blocks(&mut ledger, 1)[0].get_header().height.0, 21);
    ledger.get_reader().create_checker(Peer::new(&TestLedger::new(21))).check_changes().unwrap();
    assert_eq!(find_gaps(copy.path()), []);
}

/// Returns a copy of a ledger that has only its last certificates, and the offsets of its progress.
fn copy_long_gap() -> (TestLedger, Vec<u64>) {
    let source = copy_with_edit(create_ledger(400, 0).path(), |bytes, length| {
        let end = bytes.len() - 2 * length;
        bytes[..end].fill(0);
    });
    let (mut copy, mut offsets) = (TestLedger::new(0), vec![0]);
    copy.ledger
        .copy_blocks(&open_source(source.path()), |remaining| offsets.push(remaining.start))
        .unwrap();
    (copy, offsets)
}

#[test]
fn a_copy_reports_its_progress_within_a_gap() {
    let (copy, offsets) = copy_long_gap();
    assert_eq!(offsets.last(), Some(&copy.ledger.get_reader().get_byte_count()));
    assert!(offsets.windows(2).all(|pair| pair[1] - pair[0] < 10_000), "{offsets:?}");
}

#[test]
fn the_entries_of_a_gap_that_the_peers_share_are_not_fetched() {
    let [(copy, _), (peer, _)] = [(); 2].map(|()| copy_long_gap());
    let fetched_bytes = repair_ledger(&copy.ledger, &peer);
    assert!((1..10_000).contains(&fetched_bytes), "{fetched_bytes}");
}

#[test]
fn a_gap_is_imported_in_parts_and_its_certificates_are_fetched_later() {
    let ((source, _), intact) = (copy_long_gap(), TestLedger::new(400));
    let mut behind = TestLedger::new(3);
    let reader = behind.ledger.get_reader();
    let error = loop {
        let (offset, _) = reader.get_staged_end().unwrap_or(reader.get_stream_end());
        match behind.ledger.import_range(fetch_range(&source, offset - 1, 9000)) {
            Ok(blocks) => assert!(blocks.is_empty()),
            Err(error) => break error,
        }
        // The live path commits some of the staged blocks too.
        behind.commit_blocks(1);
        assert_contents(&behind.ledger, &behind.blocks);
    };
    assert!(error.to_string().contains("reopening the ledger recovers them"), "{error}");
    let ImportError::Io(error) = error else { panic!("{error}") };
    for error in [error, std::io::Error::other(reader.check_ledger().unwrap_err())] {
        assert!(PlannedReopening::find_cause(&error).is_some(), "{error}");
    }
    let mut behind = behind.reopen_ledger();
    assert_eq!(behind.ledger.get_lost_positions(), None);
    let offset = behind.ledger.get_reader().get_byte_count();
    behind.ledger.import_range(fetch_range(&source, offset, 9000)).unwrap();
    assert_contents(&behind.ledger, &intact.blocks);
    repair_ledger(&behind.ledger, &intact);
    assert_no_gap(&behind);
    assert_eq!(behind.ledger.get_reader().get_damage_log().get_finding_count(), 0);
}

#[test]
fn a_short_tail_is_imported_without_reopening() {
    let (intact, mut behind) = (TestLedger::new(100), TestLedger::new(3));
    behind.ledger.import_range(fetch_range(&copy_long_gap().0, 0, 9000)).unwrap();
    let (offset, _) = behind.ledger.get_reader().get_staged_end().unwrap();
    assert!(behind.ledger.import_range(fetch_range(&intact, offset + 9000, 1)).is_err());
    behind.ledger.import_range(fetch_range(&intact, offset, u64::MAX)).unwrap();
    assert_eq!(behind.ledger.get_reader().get_staged_end(), None);
    assert_contents(&behind.ledger, &intact.blocks);
}

#[test]
fn an_edit_within_a_gap_that_the_peers_share_is_repaired() {
    let ([(copy, _), (peer, _)], intact) =
        ([(); 2].map(|()| copy_long_gap()), TestLedger::new(400));
    repair_ledger(&copy.ledger, &peer);
    for offset in [10, 30_000, 200_000] {
        flip_stream_byte(copy.directory.path(), offset);
        repair_ledger(&copy.ledger, &peer);
        assert_contents(&copy.ledger, &intact.blocks);
        assert!(download_range(&copy, 0, 1) == download_range(&peer, 0, 1));
    }
}

/// Zeroes the part of `certificates` between two percentages of its length.
fn zero_certificates(test: &TestLedger, start_percent: usize, end_percent: usize) {
    let path = test.directory.path().join("certificates");
    let mut bytes = fs::read(&path).unwrap();
    let length = bytes.len();
    bytes[length * start_percent / 100..length * end_percent / 100].fill(0);
    fs::write(path, bytes).unwrap();
}

fn assert_no_gap(test: &TestLedger) {
    let reader = test.ledger.get_reader();
    for offset in (0..reader.get_byte_count()).step_by(2000) {
        let range = reader.export_range(offset, 1).unwrap().unwrap();
        assert!(!range.has_tail() && range.get_header().byte_count < 15_000, "offset {offset}");
    }
}

#[test]
fn a_repair_keeps_the_certificates_that_all_peers_have_lost() {
    let test = TestLedger::new(400).reopen_ledger();
    zero_certificates(&test, 10, 11);
    repair_ledger(&test.ledger, &copy_long_gap().0);
    assert_no_gap(&test);
}

#[test]
fn a_source_with_more_certificates_fills_the_whole_gap() {
    let test = TestLedger::new(400).reopen_ledger();
    zero_certificates(&test, 10, 90);
    let options = LedgerOptions { certificate_interval_bytes: 1, ..build_options() };
    repair_ledger(&test.ledger, &TestLedger::with_options(400, options));
    assert_no_gap(&test);
}

#[test]
fn each_segment_of_a_gap_verifies_alone_and_its_edit_is_found() {
    let [(test, _), (peer, _)] = [(); 2].map(|()| copy_long_gap());
    repair_ledger(&test.ledger, &peer);
    let test = test.reopen_ledger();
    let (reader, stream) = (test.ledger.get_reader(), read_stream(test.directory.path()));
    let mut checker = reader.create_checker(crate::repair::ProgressCounter(0));
    checker.check_changes().unwrap();
    let read_bytes = checker.get_handler().0;
    assert!(
        (stream.len()..3 * stream.len()).contains(&(read_bytes as usize)),
        "{read_bytes} bytes"
    );
    for offset in (0..stream.len() as u64).step_by(9973) {
        flip_stream_byte(test.directory.path(), offset);
        assert!(repair_ledger(&test.ledger, &peer) > 0, "offset {offset}");
        assert!(read_stream(test.directory.path()) == stream, "offset {offset}");
    }
}

#[test]
fn a_range_within_a_gap_has_about_the_requested_length() {
    let (range, _) = download_range(&copy_long_gap().0, 0, 2000).unwrap();
    assert!(range.byte_count < 10_000, "the range spans the whole gap");
}

#[test]
fn only_missing_bytes_of_an_unsynced_block_count_as_unwritten() {
    let original = create_ledger(50, 50);
    for (segment_index, is_removed) in itertools::iproduct!([2, 10], [false, true]) {
        let copy = copy_directory(original.path());
        fs::remove_file(get_segment_path(copy.path(), 13)).unwrap();
        let path = get_segment_path(copy.path(), segment_index);
        match is_removed {
            true => fs::remove_file(path).unwrap(),
            false => flip_byte(&path, 1000),
        }
        let mut scanner = LedgerScanner::open(copy.path(), CONSORTIUM.committee.clone()).unwrap();
        assert!(scanner.any(|block| block.is_err()));
        let mut scanner = open_source(copy.path()).accept_torn_writes().scan_blocks().unwrap();
        assert_eq!(scanner.all(|block| block.is_ok()), segment_index == 10);
        assert_eq!(
            scanner.get_torn_writes().is_suffix_explained,
            is_removed && segment_index == 10
        );
    }
}

#[test]
fn certificates_that_the_source_lacked_are_no_damage() {
    for peer in [copy_long_gap().0, TestLedger::new(400)] {
        let copy = copy_long_gap().0.reopen_ledger();
        let reader = copy.ledger.get_reader();
        assert!(repair_ledger(&copy.ledger, &peer) > 0);
        assert_eq!(reader.get_damage_log().get_finding_count(), 0);

        let edited = copy_long_gap().0;
        zero_certificates(&edited, 0, 50);
        repair_ledger(&edited.ledger, &peer);
        assert!(edited.ledger.get_reader().get_damage_log().get_finding_count() > 0);
    }
}

#[test]
fn a_key_rotation_neither_causes_nor_hides_damage_in_a_gap() {
    let (peer, key, next_key) = (copy_long_gap().0, build_options().key, StorageKey::PUBLIC);
    for (is_erased, is_edited) in itertools::iproduct!([false, true], [false, true]) {
        let copy = copy_long_gap().0;
        if is_erased {
            repair_ledger(&copy.ledger, &peer);
        }
        if is_edited {
            zero_certificates(&copy, 0, 50);
        }
        let directory = copy.close_ledger().0;
        // A crash before the key file is replaced repeats the call.
        for _ in 0..2 {
            replace_erasure_key(directory.path(), &CONSORTIUM.committee, &key, &next_key).unwrap();
        }
        let options = LedgerOptions { key: next_key.clone(), ..build_options() };
        let ledger = open_ledger(directory.path(), options);
        repair_ledger(&ledger, &peer);
        let finding_count = ledger.get_reader().get_damage_log().get_finding_count();
        assert_eq!(finding_count > 0, is_edited, "is_erased: {is_erased}");
    }
}
