//! A damaged or misplaced certificate record hides no intact block.

use std::fs;

use kiravale_ledger::LedgerOptions;

use crate::file_editor::{find_record_bytes, overwrite_bytes};
use crate::repair::{Peer, repair_ledger, scan_directory};
use crate::support::*;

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

#[test]
fn older_certificates_that_are_copied_into_an_open_ledger_start_a_check() {
    let (source, mut test) = (TestLedger::new(64), TestLedger::new(30));
    let path = test.directory.path().join("certificates");
    let older_content = fs::read(&path).unwrap();
    test.commit_blocks(30);
    let reader = test.ledger.get_reader();
    let mut checker = reader.create_checker(Peer::new(&source));
    checker.check_changes().unwrap();
    assert!(!reader.is_full_check_due());
    fs::write(path, older_content).unwrap();
    // The ledger's own next write must not hide the change.
    test.commit_blocks(4);
    test.ledger.get_syncer().sync().unwrap();
    checker.check_changes().unwrap();
    assert!(reader.is_full_check_due());
    assert!(repair_ledger(&test.ledger, &source) > 0);
}
