//! Every field of every block, table record, run page and validator-set change, edited as in
//! `edited_fields.rs`. The ledger is short, and has streams, a rejection and every kind of index file.

use std::fs;
use std::path::Path;

use itertools::Itertools;
use kiravale_ledger::{Ledger, LedgerOptions, MissingSetChange};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{Addresses, GovernanceAction, GovernanceEntry};
use kiravale_types::stream::StreamUpdate;
use kiravale_types::{Height, ValidatorSetHistory};
use tempfile::TempDir;

use crate::edited_fields::*;
use crate::file_editor::list_stored_files;
use crate::recovery::commit_seal;
use crate::support::*;

const CHECKPOINT_BLOCK_COUNT: u64 = 9;
const STORED_BLOCK_COUNT: u64 = 12;

/// The first block creates two streams, and rejects a second creation of one.
fn create_chain(block_count: u64, options: LedgerOptions) -> TestLedger {
    let mut test = TestLedger::with_options(0, options);
    let requests = Vec::from_iter((0..).zip(["a", "b", "a"]).map(|(number, name)| {
        let update =
            StreamUpdate { expected_version: Some(0), ..StreamUpdate::new(name.to_owned()) };
        CONSORTIUM.sign_updates(0, &TestConsortium::build_content(number, b"data"), &[update])
    }));
    let draft = build_draft(&test.ledger.get_chain_state(), &requests);
    let state = test.ledger.build(&draft).unwrap().unwrap();
    test.blocks.extend(test.ledger.commit(&certify_state(&state)).unwrap());
    test.commit_blocks(block_count - 1);
    test
}

fn create_source() -> TestLedger {
    let source = create_chain(STORED_BLOCK_COUNT + 2, build_idle_options(build_options()));
    source.ledger.get_syncer().confirm_height(Height(0));
    source.ledger.get_syncer().sync().unwrap();
    source
}

/// Returns a ledger with blocks before and after its checkpoint.
fn create_ledger(options: LedgerOptions, is_closed: bool) -> TempDir {
    let (directory, _) = create_chain(CHECKPOINT_BLOCK_COUNT, options.clone()).close_ledger();
    let mut ledger = open_ledger(directory.path(), build_idle_options(options));
    ledger.get_syncer().confirm_height(Height(0));
    commit_blocks(&mut ledger, STORED_BLOCK_COUNT - CHECKPOINT_BLOCK_COUNT);
    ledger.get_syncer().sync().unwrap();
    // It stores the verification times.
    ledger.get_reader().check_ledger().unwrap();
    if is_closed {
        ledger.close().unwrap();
    }
    copy_directory(directory.path())
}

/// Returns edits that together change each byte of the files in the subdirectories. One edit covers
/// the rest of a run page's padding.
fn list_edits(directory: &Path) -> Vec<(FieldEdit, Vec<SecondEdit>)> {
    let (names, mut edits) = (list_stored_files(directory), Vec::new());
    for suffix in [".segment", ".keys", ".streams", ".filter", "blocks", "entries", "tree-00"] {
        assert!(
            names.iter().any(|it| it.to_str().unwrap().ends_with(suffix)),
            "{suffix}: {names:?}"
        );
    }
    for name in names.iter().filter(|it| it.iter().count() > 1 && !it.ends_with("checkpoint")) {
        let content = fs::read(directory.join(name)).unwrap();
        // No hash or MAC covers these tables, so a small error in a field is a case of its own.
        let is_table = name.ends_with("blocks") || name.ends_with("entries");
        let step = if is_table { 4 } else { 8 };
        let is_run = name.starts_with("index") && name.extension().is_some();
        let mut padding_edits = Vec::<FieldEdit>::new();
        for (index, bytes) in content.chunks(step).enumerate() {
            let offsets = index * step..index * step + bytes.len();
            let context = &content[offsets.start.saturating_sub(64)..offsets.end];
            if is_run && context.len() > 64 && context.iter().all(|&byte| byte == 0) {
                match padding_edits.last_mut() {
                    Some(edit) if edit.offsets.end == offsets.start => {
                        edit.offsets.end = offsets.end;
                        edit.bytes.resize(edit.offsets.len(), u8::MAX);
                    }
                    _ => {
                        let bytes = vec![u8::MAX; bytes.len()];
                        padding_edits.push(FieldEdit { name: name.clone(), offsets, bytes });
                    }
                }
                continue;
            }
            let near_bytes = is_table.then(|| [&[bytes[0] ^ 1], &bytes[1..]].concat());
            edits.extend(near_bytes.into_iter().chain([vec![u8::MAX; bytes.len()]]).map(|bytes| {
                (FieldEdit { name: name.clone(), offsets: offsets.clone(), bytes }, Vec::new())
            }));
        }
        edits.extend(padding_edits.into_iter().map(|edit| (edit, Vec::new())));
    }
    edits
}

fn check_start(is_closed: bool) {
    let (original, source) = (create_ledger(build_options(), is_closed), create_source());
    assert!(!is_closed || original.path().join("index/verification").exists());
    check_edits(original.path(), &list_edits(original.path()), |directory| {
        assert_validator_repairs(directory, &source);
        assert_contents(
            &open_ledger(directory, build_idle_options(build_options())),
            &source.blocks,
        );
    });
}

#[test]
fn start_after_a_stop_repairs_every_edited_record() {
    check_start(true);
}

#[test]
fn start_after_a_kill_repairs_every_edited_record() {
    check_start(false);
}

#[test]
fn restore_and_extension_of_a_backup_refuse_or_pass_every_edited_record() {
    let (original, source) = (create_ledger(build_copy_options(), true), create_source());
    check_edits(original.path(), &list_edits(original.path()), |directory| {
        assert_backup_is_refused_or_true(directory, &source, STORED_BLOCK_COUNT);
    });
}

#[test]
fn start_repairs_or_refuses_every_edited_field_of_the_validator_sets() {
    let (original, options) = (create_directory(), build_idle_options(build_options()));
    let mut ledger = open_ledger(original.path(), options.clone());
    let (peer_address, api_address) = ("127.0.0.1:1".to_owned(), "127.0.0.1:2".to_owned());
    let entry = GovernanceEntry::Propose(GovernanceAction::ChangeAddresses {
        member: CONSORTIUM.genesis.members[0].name.clone(),
        addresses: Addresses { peer_address, api_address },
    });
    let request = CONSORTIUM.sign_governance_entry(&CONSORTIUM.governance_keys[0], 0, &entry);
    let parent = ledger.build(&build_draft(&ledger.get_chain_state(), &[request]));
    commit_seal(&mut ledger, &CONSORTIUM, &parent.unwrap().unwrap());
    drop(ledger);
    let mut ledger = open_ledger(original.path(), options.clone());
    let (head, set) = (commit_blocks(&mut ledger, 3)[2].hash, ledger.get_committee().clone());
    drop(ledger);

    // Each name and each value is a sequence of such characters.
    let content = fs::read(original.path().join(ValidatorSetHistory::FILE_NAME)).unwrap();
    let offsets = content.iter().tuple_windows().positions(|(previous, byte)| {
        !previous.is_ascii_alphanumeric() && byte.is_ascii_alphanumeric()
    });
    let edits = Vec::from_iter(offsets.map(|index| {
        let (offsets, name) = (index + 1..index + 2, ValidatorSetHistory::FILE_NAME.into());
        let bytes = vec![if content[offsets.start] == b'1' { b'2' } else { b'1' }];
        (FieldEdit { name, offsets, bytes }, Vec::new())
    }));
    check_edits(original.path(), &edits, |directory| {
        let options = build_idle_options(build_options());
        let ledger = match Ledger::open(directory, CONSORTIUM.committee.clone(), options.clone()) {
            Ok(ledger) => ledger,
            Err(error) => {
                assert!(error.get_ref().unwrap().is::<MissingSetChange>(), "{error}");
                // The validator then gets the change from its peers.
                Ledger::open(directory, set.clone(), options).unwrap()
            }
        };
        assert_eq!(ledger.get_chain_state().head, head);
        assert_eq!(ledger.get_committee().get_validators(), set.get_validators());
    });
}
