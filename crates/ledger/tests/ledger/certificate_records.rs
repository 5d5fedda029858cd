//! A damaged or misplaced certificate record hides no intact block.

use std::fs;

use kiravale_ledger::{LedgerOptions, LedgerScanner};

use crate::file_editor::{find_record_bytes, overwrite_bytes};
use crate::repair::{repair_ledger, scan_directory};
use crate::support::*;

#[test]
#[should_panic(expected = "the scan omitted certified blocks without an error")]
fn head_file_truncated_at_a_record_boundary_hides_no_entries() {
    let options = LedgerOptions { key: build_options().key, ..LedgerOptions::default() };
    let mut test = TestLedger::with_options(5, options);
    test.ledger.get_syncer().sync().unwrap();
    test.commit_blocks(3);
    let (directory, blocks) = test.close_ledger();
    fs::write(directory.path().join("head"), []).unwrap();

    let scanner = LedgerScanner::open(directory.path(), CONSORTIUM.committee.clone());
    let results: Vec<_> = scanner.unwrap().collect();
    assert!(
        results.len() == blocks.len() || results.iter().any(Result::is_err),
        "the scan omitted certified blocks without an error"
    );
}

#[test]
fn damaged_head_file_fails_a_scan_only_if_it_hides_entries() {
    let options = LedgerOptions { key: build_options().key, ..LedgerOptions::default() };
    let edits: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes.fill(0xa5),
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(9),
        |bytes| *bytes.last_mut().unwrap() ^= 1,
    ];
    // The last edit leaves the certificate of block 7.
    let cases = edits.into_iter().zip([5, 5, 5, 7]);
    for ((edit, certified_count), is_synced) in itertools::iproduct!(cases, [false, true]) {
        let mut test = TestLedger::with_options(5, options.clone());
        test.ledger.get_syncer().sync().unwrap();
        // With the 3 earlier commits, the newest certificate is in the second record.
        (0..3).for_each(|_| test.commit_blocks(1));
        if is_synced {
            test.ledger.get_syncer().sync().unwrap();
        }
        let (directory, blocks) = test.close_ledger();
        let path = directory.path().join("head");
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();

        let scanner = LedgerScanner::open(directory.path(), CONSORTIUM.committee.clone());
        assert_eq!(scanner.unwrap().all(|block| block.is_ok()), is_synced);
        let mut copy = TestLedger::with_options(0, options.clone());
        assert_eq!(copy.ledger.copy_blocks(directory.path(), |_| {}).is_ok(), is_synced);
        // A snapshot of a device can tear the file, so a restore counts the omitted entries.
        let (copied, omitted) = blocks.split_at(if is_synced { 8 } else { certified_count });
        let omitted_count = copy.ledger.copy_snapshot_blocks(directory.path(), |_| {}).unwrap();
        assert_eq!(omitted_count, omitted.iter().map(|it| it.entries.len() as u64).sum::<u64>());
        assert_contents(&copy.ledger, copied);
    }
}

#[test]
fn recovery_passes_a_certificate_that_is_out_of_order() {
    let options = LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() };
    let source = TestLedger::with_options(120, options.clone());
    source.ledger.get_syncer().sync().unwrap();
    for (source_index, target_index) in [(2, 0), (4, 0), (3, 1), (1, 0), (0, 3)] {
        let directory = copy_directory(source.directory.path());
        let path = directory.path().join("certificates");
        let mut bytes = fs::read(&path).unwrap();
        let record_bytes = find_record_bytes(&bytes).unwrap();
        let record = bytes[source_index * record_bytes..][..record_bytes].to_vec();
        overwrite_bytes(&mut bytes, target_index * record_bytes, &record);
        fs::write(path, bytes).unwrap();
        let ledger = open_ledger(directory.path(), options.clone());
        assert_eq!(ledger.get_lost_positions(), None);
        assert_contents(&ledger, &source.blocks);
        assert!(ledger.get_reader().check_ledger().is_err());
        repair_ledger(&ledger, &source);
        ledger.get_reader().check_ledger().unwrap();
        scan_directory(directory.path()).unwrap();
    }
}
