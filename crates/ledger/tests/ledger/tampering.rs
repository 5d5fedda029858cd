//! Edited segments: S1, verified reads and the offline scanner.

use std::fs;
use std::path::Path;
use std::time::Duration;

use kiravale_ledger::{LedgerScanner, ScanError};
use kiravale_types::{Digest, Position};

use crate::support::*;

fn scan_hashes(directory: &Path) -> Result<Vec<Digest>, ScanError> {
    let scanner = LedgerScanner::open(directory, CONSORTIUM.committee.clone())?;
    scanner.map(|block| Ok(block?.hash)).collect()
}

/// Returns the offset in the block stream of the entry at `position`.
fn find_entry_offset(directory: &Path, position: u64) -> u64 {
    let request = sign_request_at(position);
    let stream = read_stream(directory);
    stream.windows(request.as_bytes().len()).position(|bytes| bytes == request.as_bytes()).unwrap()
        as u64
}

/// Returns a ledger whose full segments all have a recorded fingerprint.
fn create_checked_ledger() -> TestLedger {
    let test = TestLedger::new(40);
    // A fingerprint is recorded only once its ctime is in the past.
    std::thread::sleep(Duration::from_millis(80));
    let report = test.ledger.get_reader().check_ledger(false).unwrap();
    assert_eq!((report.height.0, report.head), (40, test.blocks[39].hash));
    assert!(report.read_bytes >= test.ledger.get_reader().get_byte_count());
    test
}

#[test]
fn incremental_check_skips_unchanged_segments_that_are_older_than_the_head() {
    let count_read_segments = |test: &TestLedger, is_full| {
        test.ledger.get_reader().check_ledger(is_full).unwrap().read_bytes / SEGMENT_BYTES
    };
    let mut test = create_checked_ledger();
    let segment_count = test.ledger.get_reader().get_byte_count() / SEGMENT_BYTES;
    assert!(segment_count > 4 && count_read_segments(&test, false) <= 1);
    test = test.reopen_ledger();
    assert!(count_read_segments(&test, false) >= segment_count);
    test = test.reopen_after_current_block();
    assert!(count_read_segments(&test, false) <= 1);
    assert!(count_read_segments(&test, true) >= segment_count);
}

#[test]
fn incremental_check_finds_each_kind_of_edit_to_a_running_ledger() {
    let edits: [fn(&Path); 5] = [
        |path| flip_byte(path, 100),
        |path| fs::remove_file(path).unwrap(),
        |path| fs::write(path, &fs::read(path).unwrap()[..4000]).unwrap(),
        |path| fs::write(path, [fs::read(path).unwrap(), vec![0]].concat()).unwrap(),
        |path| {
            let replacement = path.with_extension("new");
            fs::copy(path, &replacement).unwrap();
            flip_byte(&replacement, 4095);
            fs::rename(replacement, path).unwrap();
        },
    ];
    for edit in edits {
        let test = create_checked_ledger();
        let path = get_segment_path(test.directory.path(), 2);
        let original = fs::read(&path).unwrap();
        edit(&path);
        for _ in 0..2 {
            assert!(test.ledger.get_reader().check_ledger(false).is_err());
        }
        fs::write(&path, original).unwrap();
        test.ledger.get_reader().check_ledger(false).unwrap();
    }
}

#[test]
fn check_and_scanner_find_a_change_to_any_byte() {
    let test = TestLedger::new(8);
    let (directory, reader) = (test.directory.path(), test.ledger.get_reader());
    assert!(reader.get_byte_count() > SEGMENT_BYTES);
    for offset in 0..reader.get_byte_count() {
        flip_stream_byte(directory, offset);
        assert!(reader.check_ledger(true).is_err(), "offset {offset}");
        assert!(scan_hashes(directory).is_err(), "offset {offset}");
        flip_stream_byte(directory, offset);
    }
    reader.check_ledger(true).unwrap();
}

#[test]
fn edited_entry_is_named_by_the_scanner_and_never_served() {
    let test = TestLedger::new(40);
    let (directory, reader) = (test.directory.path(), test.ledger.get_reader());
    let (head, position) = (reader.get_head().unwrap(), Position(18));
    let entry_offset = find_entry_offset(directory, position.0);
    let (request_id_offset, payload_offset) = (entry_offset + 70, entry_offset + 200);
    for offset in [request_id_offset, payload_offset] {
        flip_stream_byte(directory, offset);
        let Err(ScanError::Corrupt(corruption)) = scan_hashes(directory) else {
            panic!("the scanner accepted a change at offset {offset}");
        };
        assert_eq!((corruption.height.0, corruption.position), (9, position));
        assert!(reader.read_certificate(position, &head).is_err());
        assert!(reader.read_range(Position(10), 20, 1 << 20, &head.header).is_err());
        assert!(reader.read_certificate(Position(19), &head).is_ok());
        flip_stream_byte(directory, offset);
    }
}

#[test]
fn scanner_ignores_an_uncertified_tail_and_changes_no_file() {
    let (directory, blocks) = TestLedger::new(3).close_ledger();
    let path = get_segment_path(directory.path(), 0);
    fs::write(&path, [fs::read(&path).unwrap(), vec![7; 50]].concat()).unwrap();
    let read_files = || -> Vec<_> {
        let paths = list_files(directory.path());
        paths.iter().map(|path| fs::read(directory.path().join(path)).unwrap()).collect()
    };
    let files = read_files();
    let hashes: Vec<_> = blocks.iter().map(|block| block.hash).collect();
    assert_eq!(scan_hashes(directory.path()).unwrap(), hashes);
    assert_eq!(read_files(), files);
    assert_eq!(scan_hashes(TestLedger::new(0).directory.path()).unwrap(), []);
    assert!(scan_hashes(create_directory().path()).is_err());
}
