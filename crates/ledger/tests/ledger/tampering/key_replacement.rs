//! Replacing the storage key of an open ledger.

use std::fs;
use std::path::Path;

use kiravale_ledger::{
    FileFault, FileOperation, Ledger, LedgerOptions, MAC_BYTES, StorageKey, is_ledger_of_key,
};

use crate::damage_findings::CERTIFICATE_RECORD_BYTES;
use crate::support::*;

#[test]
fn replacement_beside_commits_and_checks_leaves_no_file_of_a_retired_key() {
    let mut test = create_ledger_with_erased_certificate();
    let keys = [(); 3].map(|()| StorageKey::generate());
    for key in &keys {
        test.ledger.get_syncer().replace_key(key).unwrap();
        for _ in 0..10 {
            test.commit_blocks(3);
            test.ledger.get_reader().check_ledger().unwrap();
        }
        assert_contents(&test.ledger, &test.blocks);
    }
    let (directory, blocks) = test.close_ledger();
    // Otherwise the next start would rebuild the indexes.
    assert!(is_ledger_of_key(directory.path(), &keys[2]).unwrap());
    assert_contents(&open_intact_ledger(directory.path(), &keys[2]), &blocks);
}

#[test]
fn replacement_that_ends_at_any_step_loses_nothing_and_is_no_finding() {
    let (template, blocks) = create_ledger_with_erased_certificate().close_ledger();
    for operation in [FileOperation::Write, FileOperation::Sync, FileOperation::Rename] {
        for call_index in 0.. {
            let (directory, key) = (copy_directory(template.path()), StorageKey::generate());
            let (path, ledger) = (directory.path(), open_ledger(directory.path(), build_options()));
            let call_indexes = call_index..u64::MAX;
            let fault = FileFault { path: path.to_owned(), operation, call_indexes }.inject_fault();
            // A merge may have met the fault already.
            _ = ledger.get_syncer().replace_key(&key);
            drop(ledger);
            let has_failed_call = fault.has_failed_call();
            drop(fault);
            assert!(has_failed_call || is_ledger_of_key(path, &key).unwrap());
            assert_contents(&open_intact_ledger(path, &key), &blocks);
            if !has_failed_call {
                assert!(call_index > 0);
                break;
            }
        }
    }
}

fn create_ledger_with_erased_certificate() -> TestLedger {
    let (directory, blocks) = TestLedger::new(60).reopen_ledger().close_ledger();
    let path = directory.path().join("certificates");
    let mut bytes = fs::read(&path).unwrap();
    let key = build_options().key.derive_key("kiravale/erased-certificate/v2", &());
    bytes[..CERTIFICATE_RECORD_BYTES].fill(u8::MAX);
    bytes[..MAC_BYTES].copy_from_slice(&key.compute_mac(0, &[]));
    fs::write(&path, bytes).unwrap();
    TestLedger { ledger: open_ledger(directory.path(), build_options()), directory, blocks }
}

/// Asserts that `key` authenticates every file.
fn open_intact_ledger(directory: &Path, key: &StorageKey) -> Ledger {
    let ledger = open_ledger(directory, LedgerOptions { key: key.clone(), ..build_options() });
    ledger.get_reader().check_ledger().unwrap();
    assert_eq!(ledger.get_reader().get_damage_log().get_finding_count(), 0);
    ledger
}
