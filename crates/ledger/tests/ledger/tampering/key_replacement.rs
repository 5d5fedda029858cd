//! Replacing the storage key of an open ledger.

use std::fs;
use std::path::Path;

use kiravale_ledger::{
    FileFault, FileOperation, Ledger, LedgerOptions, MAC_BYTES, StorageKey, is_ledger_of_key,
};
use kiravale_types::stream::StreamState;
use kiravale_types::{PublicKey, SecretKey};
use memchr::memmem;

use crate::damage_findings::CERTIFICATE_RECORD_BYTES;
use crate::repair::repair_ledger;
use crate::streams::Model;
use crate::support::*;

const STREAM_RECORD_BYTES: usize = 32 + StreamState::MAX_BYTES;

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

/// K993. The start rebuilds the indexes, and meanwhile the validator neither votes nor answers.
#[test]
#[should_panic(expected = "the start has read the first segment")]
fn start_after_an_interrupted_replacement_does_not_read_the_whole_ledger() {
    let (directory, _) = TestLedger::new(120).reopen_ledger().close_ledger();
    let (path, key) = (directory.path(), StorageKey::generate());
    let reads_first_segment = |key| {
        let (path, operation) = (get_segment_path(path, 0), FileOperation::Read);
        let fault = FileFault { path, operation, call_indexes: 0..1 }.inject_fault();
        let options = LedgerOptions { key, ..build_options() };
        _ = Ledger::open(directory.path(), CONSORTIUM.committee.clone(), options);
        fault.has_failed_call()
    };
    assert!(!reads_first_segment(build_options().key));
    let ledger = open_ledger(path, build_options());
    let (operation, call_indexes) = (FileOperation::Write, 0..u64::MAX);
    let fault = FileFault { path: path.join("index"), operation, call_indexes }.inject_fault();
    _ = ledger.get_syncer().replace_key(&key);
    drop((ledger, fault));
    assert!(!reads_first_segment(key), "the start has read the first segment");
}

#[test]
fn request_index_that_the_retired_key_has_forged_is_rebuilt() {
    let (template, blocks) = TestLedger::new(60).reopen_ledger().close_ledger();
    // The client number, the id, the link hash and the position of a page's first record.
    for (offset, is_newest) in itertools::iproduct!([4, 8, 24, 32], [false, true]) {
        let directory = copy_directory(template.path());
        forge_page(directory.path(), "keys", is_newest, 4 + 36 * 36, |page| page[offset] ^= 1);
        let (ledger, finding_count) = replace_key_and_reopen(directory.path());
        assert_eq!(finding_count, 1, "offset {offset}");
        assert_contents(&ledger, &blocks);
    }
}

#[test]
fn registry_that_the_retired_key_has_forged_is_rebuilt() {
    let (directory, _) = TestLedger::new(60).reopen_ledger().close_ledger();
    let forged_key = forge_registry(directory.path());
    let (ledger, finding_count) = replace_key_and_reopen(directory.path());
    assert!(
        ledger.get_chain_state().get_role(&forged_key).is_none(),
        "the forged key is registered"
    );
    assert_eq!(finding_count, 1);
}

/// An editor can put these files back at any later time, so a start must not resume the replacement.
#[test]
fn start_after_an_interrupted_replacement_trusts_no_checkpoint_of_the_retired_key() {
    let (directory, _) = TestLedger::new(60).reopen_ledger().close_ledger();
    let (path, key) = (directory.path(), StorageKey::generate());
    let ledger = open_ledger(path, build_options());
    let (operation, call_indexes) = (FileOperation::Write, 0..u64::MAX);
    let fault = FileFault { path: path.join("index"), operation, call_indexes }.inject_fault();
    _ = ledger.get_syncer().replace_key(&key);
    drop((ledger, fault));
    let forged_key = forge_registry(path);
    let ledger = open_ledger(path, LedgerOptions { key, ..build_options() });
    assert!(
        ledger.get_chain_state().get_role(&forged_key).is_none(),
        "the forged key is registered"
    );
}

#[test]
fn stream_state_that_the_retired_key_has_forged_is_rebuilt() {
    let (mut model, mut test) = (Model::default(), TestLedger::new(0));
    model.commit_chains(&mut test, 1, 25);
    let template = test.reopen_ledger().close_ledger().0;
    // No edit; the number of records; the id, the version, the position and the writer of each.
    let edits: [fn(&mut [u8]); 7] = [
        |_| {},
        |page| page[..4].fill(0),
        |page| edit_stream_records(page, |record| record[0] ^= 1),
        |page| edit_stream_records(page, |record| record[32] += 100),
        |page| edit_stream_records(page, |record| record[32] -= 1),
        |page| edit_stream_records(page, |record| record[40] ^= 1),
        |page| edit_stream_records(page, |record| record[48] ^= 1),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let directory = copy_directory(template.path());
        forge_page(directory.path(), "streams", true, 4 + 36 * STREAM_RECORD_BYTES, edit);
        let (ledger, finding_count) = replace_key_and_reopen(directory.path());
        assert_eq!(finding_count, u64::from(index > 0), "edit {index}");
        model.compare_states(&ledger).unwrap();
    }
}

#[test]
fn replacement_waits_for_the_repair_of_damaged_blocks() {
    let (source, test) = (TestLedger::new(60), TestLedger::new(60).reopen_ledger());
    flip_stream_byte(test.directory.path(), 1000);
    let (key, reader) = (StorageKey::generate(), test.ledger.get_reader());
    test.ledger.get_syncer().replace_key(&key).unwrap();
    while !reader.is_full_check_due() {
        std::thread::yield_now();
    }
    assert!(!is_ledger_of_key(test.directory.path(), &key).unwrap());
    repair_ledger(&test.ledger, &source);
    let (directory, blocks) = test.close_ledger();
    assert!(is_ledger_of_key(directory.path(), &key).unwrap());
    assert_contents(&open_intact_ledger(directory.path(), &key), &blocks);
}

/// Replaces a governance key in the checkpoint, recomputes its MAC, and returns the new key.
fn forge_registry(directory: &Path) -> PublicKey {
    let (path, forged_key) =
        (directory.join("index/checkpoint"), SecretKey::generate().get_public_key());
    let mut bytes = fs::read(&path).unwrap();
    bytes.truncate(bytes.len() - MAC_BYTES);
    while let Some(offset) = memmem::find(&bytes, &CONSORTIUM.governance_keys[3].get_public_key().0)
    {
        bytes[offset..][..forged_key.0.len()].copy_from_slice(&forged_key.0);
    }
    build_options()
        .key
        .derive_key("kiravale/ledger-checkpoint/v4", &())
        .append_mac(&mut bytes, 0, 0);
    fs::write(path, bytes).unwrap();
    forged_key
}

fn edit_stream_records(page: &mut [u8], edit: fn(&mut [u8])) {
    let record_count = usize::from(page[0]);
    page[4..].chunks_mut(STREAM_RECORD_BYTES).take(record_count).for_each(edit);
}

/// Edits the first page of the newest or the oldest run with `extension`, and recomputes its MAC with the nonce from the
/// checkpoint.
fn forge_page(
    directory: &Path,
    extension: &str,
    is_newest: bool,
    page_bytes: usize,
    edit: impl FnOnce(&mut [u8]),
) {
    let paths = fs::read_dir(directory.join("index")).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|it| it.extension().is_some_and(|it| it == extension));
    let path = if is_newest { paths.max() } else { paths.min() }.unwrap();
    let (mut bytes, checkpoint) =
        (fs::read(&path).unwrap(), fs::read(directory.join("index/checkpoint")).unwrap());
    let (page, secret) = (&mut bytes[..page_bytes + MAC_BYTES], build_options().key);
    let nonces = checkpoint.windows(16).map(|nonce| <[u8; 16]>::try_from(nonce).unwrap());
    let mut keys =
        nonces.map(|nonce| secret.derive_key("kiravale/request-index/v2", &(nonce, extension)));
    let key = keys.find(|key| key.verify_mac(page, 0).is_some()).unwrap();
    edit(&mut page[..page_bytes]);
    let mac = key.compute_mac(0, &[&page[..page_bytes]]);
    page[page_bytes..].copy_from_slice(&mac);
    fs::write(path, bytes).unwrap();
}

/// Also returns the number of findings during the replacement.
fn replace_key_and_reopen(directory: &Path) -> (Ledger, u64) {
    let (ledger, key) = (open_ledger(directory, build_options()), StorageKey::generate());
    let damage_log = ledger.get_reader().get_damage_log().clone();
    assert_eq!(damage_log.get_finding_count(), 0);
    ledger.get_syncer().replace_key(&key).unwrap();
    drop(ledger);
    (
        open_ledger(directory, LedgerOptions { key, ..build_options() }),
        damage_log.get_finding_count(),
    )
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
