//! Damage that a start must neither keep nor hide.

use std::fs;
use std::sync::mpsc;

use kiravale_ledger::{DamageLog, Disk, LedgerOptions, MAC_BYTES, StorageKey, VoteLog};

use crate::file_editor::overwrite_bytes;
use crate::repair::repair_ledger;
use crate::support::*;

const CHECKPOINT_DOMAIN: &str = "kiravale/ledger-checkpoint/v4";
pub const CERTIFICATE_RECORD_BYTES: usize = 4449;

#[test]
fn authentic_checkpoint_that_omits_a_run_is_rebuilt() {
    const RUN_DESCRIPTOR_BYTES: usize = 169;
    let (directory, blocks) = TestLedger::new(10).close_ledger();
    let path = directory.path().join("index/checkpoint");
    let mut bytes = fs::read(&path).unwrap();
    let runs = bytes.split_off(bytes.len() - MAC_BYTES - RUN_DESCRIPTOR_BYTES - size_of::<u32>());
    assert!(runs.starts_with(&1_u32.to_le_bytes()), "expected one run");
    bytes.extend(0_u32.to_le_bytes());
    build_options().key.derive_key(CHECKPOINT_DOMAIN, &()).append_mac(&mut bytes, 0, 0);
    fs::write(path, bytes).unwrap();
    assert_contents(&open_ledger(directory.path(), build_options()), &blocks);
}

#[test]
fn checkpoint_of_version_2_is_rebuilt_without_a_finding() {
    let (directory, blocks) = TestLedger::new(60).reopen_ledger().close_ledger();
    let (options, mut bytes) = (build_options(), b"another encoding".to_vec());
    options.key.derive_key("kiravale/ledger-checkpoint/v2", &()).append_mac(&mut bytes, 0, 0);
    fs::write(directory.path().join("index/checkpoint"), bytes).unwrap();
    // No new checkpoint is written, as in an interrupted rebuild.
    let options = LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..options };
    (0..2).for_each(|_| assert_contents(&open_ledger(directory.path(), options.clone()), &blocks));
    assert_eq!(options.damage_log.take_record(), None);
}

#[test]
fn finding_is_handled_before_the_edited_or_deleted_checkpoint_is_replaced() {
    for is_deleted in [false, true] {
        let (directory, _) = TestLedger::new(60).reopen_ledger().close_ledger();
        let path = directory.path().join("index/checkpoint");
        if is_deleted {
            fs::remove_file(&path).unwrap()
        } else {
            flip_byte(&path, 100)
        }
        let (edited, (sender, findings)) = (fs::read(&path).ok(), mpsc::channel());
        let damage_log = DamageLog::with_handler(move |record| {
            sender.send((record.files, fs::read(&path).ok())).unwrap();
        });
        open_ledger(directory.path(), LedgerOptions { damage_log, ..build_options() });
        assert_eq!(findings.try_recv(), Ok((vec!["index".to_owned()], edited)));
    }
}

#[test]
fn certificates_that_are_damaged_before_a_rebuild_are_reported_and_fetched() {
    let source = TestLedger::new(120);
    for fill_byte in [0, u8::MAX] {
        let (directory, _) = TestLedger::new(120).reopen_ledger().close_ledger();
        let path = directory.path().join("certificates");
        let mut bytes = fs::read(&path).unwrap();
        bytes[..10 * CERTIFICATE_RECORD_BYTES].fill(fill_byte);
        fs::write(&path, bytes).unwrap();
        let options = LedgerOptions { key: StorageKey::PUBLIC, ..build_options() };
        let ledger = open_ledger(directory.path(), options.clone());
        assert!(repair_ledger(&ledger, &source) > 0);
        assert!(options.damage_log.take_record().unwrap().positions.is_some());
        let range = ledger.get_reader().export_range(0, 1).unwrap().unwrap();
        assert!(range.get_header().byte_count < 3 * options.certificate_interval_bytes);
    }
}

#[test]
fn erased_certificate_is_no_finding_after_a_key_rotation() {
    let (directory, _) = TestLedger::new(60).reopen_ledger().close_ledger();
    let path = directory.path().join("certificates");
    let mut bytes = fs::read(&path).unwrap();
    let key = build_options().key.derive_key("kiravale/erased-certificate/v2", &());
    bytes[..CERTIFICATE_RECORD_BYTES].fill(u8::MAX);
    bytes[..MAC_BYTES].copy_from_slice(&key.compute_mac(0, &[]));
    fs::write(&path, bytes).unwrap();
    for key in [build_options().key, StorageKey::PUBLIC] {
        let ledger = open_ledger(directory.path(), LedgerOptions { key, ..build_options() });
        ledger.get_reader().check_ledger().unwrap();
    }
}

#[test]
fn start_reports_an_edited_certificate_record_but_no_torn_one() {
    const SIGNATURE_OFFSET: usize = 400;
    for ((name, record_index), offset, has_checksum) in itertools::iproduct!(
        [("manifest", 0), ("manifest", 1), ("certificates", 0)],
        [0, 3, SIGNATURE_OFFSET],
        [false, true]
    ) {
        let options = LedgerOptions {
            checkpoint_interval_bytes: 1 << 20,
            certificate_interval_bytes: 1 << 20,
            ..build_options()
        };
        let mut store = TestLedger::with_options(1, options.clone());
        store.commit_blocks(1);
        if name == "certificates" {
            store.ledger.get_syncer().sync().unwrap();
        }
        let (directory, _) = store.close_ledger();
        if name == "manifest" {
            edit_head_slot(directory.path(), record_index, has_checksum, |it| it[offset] ^= 1);
        } else {
            // The manifest would reveal the edit of a synced record.
            reset_manifest(directory.path());
            let path = directory.path().join(name);
            let mut bytes = fs::read(&path).unwrap();
            let edited_byte = bytes[offset] ^ 1;
            if has_checksum {
                overwrite_bytes(&mut bytes, offset, &[edited_byte]);
            }
            bytes[offset] = edited_byte;
            fs::write(path, bytes).unwrap();
        }
        open_ledger(directory.path(), options.clone());
        assert_eq!(options.damage_log.take_record().is_some(), has_checksum, "{name} at {offset}");
    }
}

#[test]
fn start_without_a_reboot_reports_a_head_slot_with_a_wrong_checksum() {
    for (is_edited, is_same_boot) in itertools::iproduct!([false, true], [false, true]) {
        let (checkpoint_interval_bytes, certificate_interval_bytes) = (1 << 20, 1 << 20);
        let options = LedgerOptions {
            checkpoint_interval_bytes,
            certificate_interval_bytes,
            is_same_boot,
            ..build_options()
        };
        let (directory, _) = TestLedger::with_options(1, options.clone()).close_ledger();
        edit_head_slot(directory.path(), 0, false, |it| it[3] ^= u8::from(is_edited));
        open_ledger(directory.path(), options.clone());
        let files = options.damage_log.take_record().map(|record| record.files);
        assert_eq!(files, (is_edited && is_same_boot).then(|| vec!["manifest".to_owned()]));
    }
}

#[test]
fn start_reports_the_deletion_of_the_first_checkpoint() {
    let ((directory, _), options) = (TestLedger::new(10).close_ledger(), build_options());
    fs::remove_file(directory.path().join("index/checkpoint")).unwrap();
    open_ledger(directory.path(), options.clone());
    assert_eq!(options.damage_log.take_record().unwrap().files, ["index"]);
}

#[test]
fn start_reports_an_edited_format_or_history_file() {
    for name in ["format", "validator-sets.json"] {
        let ((directory, _), options) = (TestLedger::new(3).close_ledger(), build_options());
        fs::write(directory.path().join(name), "edited").unwrap();
        assert!(!open_ledger(directory.path(), options.clone()).is_new());
        assert_eq!(options.damage_log.take_record().unwrap().files, [name]);
    }
}

#[test]
fn vote_log_is_damaged_if_it_is_edited_but_not_if_it_is_absent_or_has_another_key() {
    let (directory, key) = (create_directory(), build_options().key);
    let was_damaged =
        |key| VoteLog::open(Disk::default(), directory.path(), key).unwrap().0.was_damaged();
    assert!(!was_damaged(&key));
    VoteLog::create(Disk::default(), directory.path(), &key).unwrap();
    assert!(!was_damaged(&key) && !was_damaged(&StorageKey::PUBLIC));
    flip_byte(&directory.path().join("000000000001.log"), 1000);
    assert!(was_damaged(&key));
}

/// Version 0.3.0 opens the ledger first, and would take this version's vote log for damaged.
#[test]
fn ledger_has_a_format_version_that_earlier_releases_refuse() {
    let (directory, _) = TestLedger::new(0).close_ledger();
    let content = fs::read(directory.path().join("format")).unwrap();
    assert!(content.strip_prefix(b"KVCHAIN").unwrap()[0] > 3);
}

#[test]
fn certificates_that_are_truncated_before_a_rebuild_are_reported_and_fetched() {
    let source = TestLedger::new(121);
    for (record_count, key) in
        itertools::iproduct!([0, 3], [build_options().key, StorageKey::PUBLIC])
    {
        let (directory, _) = TestLedger::new(120).close_ledger();
        // Without a checkpoint, only a head slot has the last certificate.
        let options = LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() };
        commit_blocks(&mut open_ledger(directory.path(), options), 1);
        let file = fs::File::options().write(true).open(directory.path().join("certificates"));
        file.unwrap().set_len(record_count * CERTIFICATE_RECORD_BYTES as u64).unwrap();
        fs::remove_dir_all(directory.path().join("index")).unwrap();
        let options = LedgerOptions { key, ..build_options() };
        drop(open_ledger(directory.path(), options.clone()));
        let ledger = open_ledger(directory.path(), options.clone());
        assert!(repair_ledger(&ledger, &source) > 0);
        assert!(options.damage_log.take_record().unwrap().positions.is_some());
        assert_contents(&ledger, &source.blocks);
        for offset in (0..ledger.get_reader().get_byte_count()).step_by(1000) {
            let range = ledger.get_reader().export_range(offset, 1).unwrap().unwrap();
            assert!(range.get_header().byte_count < 4 * options.certificate_interval_bytes);
        }
    }
}

#[test]
fn a_certificate_that_is_overwritten_with_the_head_is_reported_and_fetched() {
    let source = TestLedger::new(60);
    for (checkpoint_interval_bytes, distance) in itertools::iproduct!([1, 1 << 20], 1..12) {
        let options = LedgerOptions { checkpoint_interval_bytes, ..build_options() };
        let (directory, blocks) = TestLedger::with_options(60, options.clone()).close_ledger();
        drop(open_ledger(directory.path(), options.clone()));
        // The manifest would restore a part of the record before the last.
        reset_manifest(directory.path());
        let path = directory.path().join("certificates");
        let mut bytes = fs::read(&path).unwrap();
        let head_offset = bytes.len() - CERTIFICATE_RECORD_BYTES;
        let content = bytes[head_offset..bytes.len() - size_of::<u32>()].to_vec();
        overwrite_bytes(&mut bytes, head_offset - distance * CERTIFICATE_RECORD_BYTES, &content);
        fs::write(path, bytes).unwrap();
        let ledger = open_ledger(directory.path(), options.clone());
        assert!(repair_ledger(&ledger, &source) > 0, "{checkpoint_interval_bytes}, {distance}");
        assert!(options.damage_log.take_record().is_some());
        assert_contents(&ledger, &blocks);
    }
}
