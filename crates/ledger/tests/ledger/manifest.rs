//! A reader without the key knows the end of a ledger only if it then reads every commit.

use std::fs;
use std::path::Path;

use kiravale_ledger::{Ledger, LedgerEnd, LedgerOptions, emulate_power_loss};
use kiravale_types::Height;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::file_editor::{EditMethod, list_stored_files};
use crate::repair::ProgressCounter;
use crate::support::*;

/// Only the test syncs, and no sparse certificate is due between two syncs.
fn build_idle_options() -> LedgerOptions {
    LedgerOptions {
        certificate_interval_bytes: 1 << 20,
        checkpoint_interval_bytes: 1 << 20,
        ..build_options()
    }
}

fn open_idle_ledger(directory: &Path) -> Ledger {
    open_ledger(directory, build_idle_options())
}

/// Commits `block_count` further blocks, and closes the ledger.
fn extend_ledger(directory: &Path, block_count: u64) {
    let mut ledger = open_idle_ledger(directory);
    ledger.get_syncer().confirm_height(Height(0));
    commit_blocks(&mut ledger, block_count);
    ledger.close().unwrap();
}

fn create_closed_ledger(block_count: u64) -> TempDir {
    let directory = create_directory();
    extend_ledger(directory.path(), block_count);
    directory
}

/// Returns a copy of a confirmed ledger with 5 synced blocks and 3 unsynced ones, as SIGKILL leaves it.
fn create_killed_ledger() -> TempDir {
    let directory = create_closed_ledger(5);
    let mut ledger = open_idle_ledger(directory.path());
    (0..3).for_each(|_| drop(commit_blocks(&mut ledger, 1)));
    assert_eq!(read_ledger(directory.path()), (LedgerEnd::Running, Some(8)));
    copy_directory(directory.path())
}

/// Returns the end, and the number of blocks unless the scan fails.
fn read_ledger(directory: &Path) -> (LedgerEnd, Option<usize>) {
    let source = open_source(directory);
    let blocks: Result<Vec<_>, _> = source.scan_blocks().unwrap().collect();
    (source.get_end(), blocks.ok().map(|blocks| blocks.len()))
}

#[test]
fn end_stays_unknown_from_a_power_loss_until_the_confirmed_height() {
    let directory = create_killed_ledger();
    let directory = directory.path();
    emulate_power_loss(directory).unwrap();
    assert_eq!(open_source(directory).get_end(), LedgerEnd::Interrupted);
    open_idle_ledger(directory).close().unwrap();
    assert_eq!(read_ledger(directory), (LedgerEnd::Unconfirmed, Some(5)));
    for (block_count, expected) in
        [(2, (LedgerEnd::Unconfirmed, Some(7))), (1, (LedgerEnd::Closed, Some(8)))]
    {
        let mut ledger = open_idle_ledger(directory);
        ledger.get_syncer().confirm_height(Height(8));
        commit_blocks(&mut ledger, block_count);
        drop(ledger);
        assert_eq!(read_ledger(directory), expected);
    }
}

#[test]
fn running_ledger_publishes_its_confirmation_and_restores_a_lost_head() {
    let test = TestLedger::with_options(5, build_idle_options());
    let (directory, mut ledger) = (test.directory.path(), test.ledger);
    let mut checker = ledger.get_reader().create_checker(ProgressCounter(0));
    ledger.get_syncer().confirm_height(Height(5));
    checker.check_changes().unwrap();
    assert_eq!(read_ledger(directory), (LedgerEnd::Running, Some(5)));
    commit_blocks(&mut ledger, 1);
    (0..2).for_each(|index| edit_head_slot(directory, index, false, |content| content.fill(0)));
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| read_ledger(directory));
        std::thread::sleep(std::time::Duration::from_millis(200));
        checker.check_changes().unwrap();
        assert_eq!(reader.join().unwrap(), (LedgerEnd::Running, Some(6)));
    });
    assert_eq!(ledger.get_reader().get_damage_log().take_record().unwrap().files, ["manifest"]);
}

#[test]
fn damaged_head_slots_hide_no_entry_of_a_ledger_whose_end_is_known() {
    for (indexes, block_count) in [(0..0, 8), (1..2, 8), (0..1, 7), (0..2, 5)] {
        for (directory, expected) in [
            (create_killed_ledger(), (LedgerEnd::Interrupted, Some(block_count))),
            (create_closed_ledger(8), (LedgerEnd::Closed, Some(8))),
        ] {
            let path = directory.path().join("manifest");
            for fill_byte in [0, 0xa5] {
                let mut bytes = fs::read(&path).unwrap();
                bytes[indexes.start * SLOT_BYTES..indexes.end * SLOT_BYTES].fill(fill_byte);
                fs::write(&path, bytes).unwrap();
                assert_eq!(read_ledger(directory.path()), expected);
            }
        }
    }
}

#[test]
fn older_manifest_does_not_hide_the_loss_of_the_last_certificates() {
    let directory = create_closed_ledger(5);
    let (older, directory) = (copy_directory(directory.path()), directory.path());
    extend_ledger(directory, 3);
    for name in ["manifest", "certificates"] {
        fs::copy(older.path().join(name), directory.join(name)).unwrap();
        assert_eq!(open_source(directory).get_end(), LedgerEnd::Exceeded);
    }
    let stream = read_stream(directory);
    open_idle_ledger(directory).close().unwrap();
    assert_eq!(read_ledger(directory), (LedgerEnd::Unconfirmed, None));
    assert!(read_stream(directory) == stream);
}

/// Only the rollback of the segments together with the manifest makes a valid older ledger.
#[test]
fn no_other_edits_shorten_a_closed_ledger_unnoticed() {
    let directory = create_closed_ledger(9);
    let older = copy_directory(directory.path());
    extend_ledger(directory.path(), 9);
    let mut names = list_stored_files(directory.path());
    names.retain(|name| !name.starts_with("index") && name != "format");
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..300 {
        let (copy, mut edits) = (copy_directory(directory.path()), Vec::new());
        for _ in 0..rng.random_range(1..=3) {
            let name = &names[rng.random_range(0..names.len())];
            let method = EditMethod::ALL[rng.random_range(0..EditMethod::ALL.len())];
            let replacement = fs::read(older.path().join(name)).unwrap_or_default();
            method.edit_file(&copy.path().join(name), &replacement, &mut rng);
            edits.push((method, name));
        }
        if let (LedgerEnd::Closed, Some(block_count)) = read_ledger(copy.path()) {
            let is_rollback = read_stream(copy.path()) == read_stream(older.path());
            assert!(block_count == 18 || is_rollback, "{edits:?}");
        }
    }
}

#[test]
fn forged_length_with_a_valid_checksum_retains_no_foreign_byte() {
    const DURABLE_BYTES_OFFSET: usize = 2;
    const HEAD_END_OFFSET: usize = 51;
    let directory = create_closed_ledger(3);
    let (directory, stream) = (directory.path(), read_stream(directory.path()));
    fs::write(get_segment_path(directory, 0), [&stream[..], &[7; 9]].concat()).unwrap();
    let mut bytes = fs::read(directory.join("manifest")).unwrap();
    let (statement, checksum) = bytes[2 * SLOT_BYTES..].split_last_chunk_mut().unwrap();
    for offset in [DURABLE_BYTES_OFFSET, HEAD_END_OFFSET] {
        let field = statement[offset..].first_chunk_mut().unwrap();
        assert_eq!(u64::from_le_bytes(*field), stream.len() as u64);
        *field = (stream.len() as u64 + 9).to_le_bytes();
    }
    *checksum = crc32fast::hash(statement).to_le_bytes();
    fs::write(directory.join("manifest"), bytes).unwrap();
    let ledger = open_idle_ledger(directory);
    assert_eq!(
        (ledger.get_chain_state().header.height, ledger.get_lost_positions()),
        (Height(3), None)
    );
    assert_eq!(ledger.get_reader().get_damage_log().take_record().unwrap().files, ["manifest"]);
    assert!(read_stream(directory) == stream);
}
