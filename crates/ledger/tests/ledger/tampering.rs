//! Edited segments: S1, verified reads and the offline scanner.

mod key_replacement;
mod verification_times;

use std::fs;
use std::path::Path;

use kiravale_ledger::{LedgerScanner, ScanError};
use kiravale_types::{Digest, Position};

use crate::repair::ProgressCounter;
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

#[test]
fn check_reads_every_block_and_its_continuation_reads_the_new_ones() {
    let mut test = TestLedger::new(40);
    let reader = test.ledger.get_reader();
    let byte_count = reader.get_byte_count();
    let reports = [(); 2].map(|()| reader.check_ledger().unwrap());
    assert_eq!((reports[1].height.0, reports[1].head), (40, test.blocks[39].hash));
    assert!(reports.iter().all(|report| report.read_bytes >= byte_count));
    test.commit_blocks(5);
    let mut checker = reader.create_checker(ProgressCounter(0));
    let report = checker.check_ledger(Some(&reports[1])).unwrap().unwrap();
    assert_eq!(report.height.0, 45);
    assert!((reader.get_byte_count() - byte_count..byte_count / 2).contains(&report.read_bytes));
}

#[test]
fn continued_check_finds_each_kind_of_edit_that_changes_the_metadata() {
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
        let test = TestLedger::new(40);
        let report = test.ledger.get_reader().check_ledger().unwrap();
        let mut checker = test.ledger.get_reader().create_checker(ProgressCounter(0));
        // File times come from a clock that may lag by one tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let path = get_segment_path(test.directory.path(), 2);
        let original = fs::read(&path).unwrap();
        edit(&path);
        for _ in 0..2 {
            assert!(checker.check_ledger(Some(&report)).is_err());
        }
        fs::write(&path, original).unwrap();
        test.ledger.get_reader().check_ledger().unwrap();
    }
}

#[test]
fn check_and_scanner_find_a_change_to_any_byte() {
    let test = TestLedger::new(8);
    let (directory, reader) = (test.directory.path(), test.ledger.get_reader());
    assert!(reader.get_byte_count() > SEGMENT_BYTES);
    for offset in 0..reader.get_byte_count() {
        flip_stream_byte(directory, offset);
        assert!(reader.check_ledger().is_err(), "offset {offset}");
        assert!(scan_hashes(directory).is_err(), "offset {offset}");
        flip_stream_byte(directory, offset);
    }
    reader.check_ledger().unwrap();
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
