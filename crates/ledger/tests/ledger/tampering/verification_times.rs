//! The table of verification times orders a scrub pass (T3), and shortens no check (S1).

use std::path::Path;
use std::{fs, io};

use kiravale_ledger::{
    CheckHandler, Damage, Ledger, LedgerOptions, ScanError, VerifiedRange, emulate_unreadable_block,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

use crate::file_editor::{EditMethod, list_stored_files};
use crate::repair::Peer;
use crate::support::*;

const BLOCK_COUNT: u64 = 120;
/// Bounds the newest segments, which have no verification time while their table records are in memory.
const UNRECORDED_BYTES: u64 = 3 * SEGMENT_BYTES;
const TABLE_FILE: &str = "index/verification";

/// Ends a pass after this many bytes.
struct ByteLimit(u64);

impl CheckHandler for ByteLimit {
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        self.0 = self.0.checked_sub(byte_count).ok_or(io::ErrorKind::Interrupted)?;
        Ok(())
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        Err(damage.corruption.clone().into())
    }
}

#[test]
fn check_reads_every_block_whatever_the_table_holds() {
    let edits: [fn(&Path); 3] = [
        |_| {},
        |path| flip_byte(path, 10),
        |path| fs::write(path, encode_earlier_table()).unwrap(),
    ];
    for edit_table in edits {
        let (directory, ledger) = create_checked_ledger();
        let whole_bytes = ledger.get_reader().check_ledger().unwrap().read_bytes;
        assert!(whole_bytes >= ledger.get_reader().get_byte_count());
        close_ledger(ledger);
        edit_table(&directory.path().join(TABLE_FILE));
        let ledger = open_ledger(directory.path(), build_options_without_checkpoints());
        let reader = ledger.get_reader();
        assert_eq!(reader.check_ledger().unwrap().read_bytes, whole_bytes);
        assert_eq!(reader.get_damage_log().get_finding_count(), 0);
    }
}

#[test]
fn no_edit_that_changes_file_metadata_passes_the_check_unreported() {
    let (source, mut rng) = (TestLedger::new(BLOCK_COUNT), SmallRng::seed_from_u64(1));
    let (template, _) = create_checked_ledger();
    for name in list_stored_files(template.path()) {
        let cases =
            EditMethod::ALL.into_iter().flat_map(|method| [(method, false), (method, true)]);
        for (method, is_closed) in cases.filter(|case| case.0 != EditMethod::Replacement) {
            let directory = copy_directory(template.path());
            let mut ledger = Some(open_checked_ledger(directory.path()));
            ledger.take_if(|_| is_closed).into_iter().for_each(close_ledger);
            let path = directory.path().join(&name);
            let Some(edited) = method.edit_file(&path, &[], &mut rng) else { continue };
            let (committee, options) =
                (CONSORTIUM.committee.clone(), build_options_without_checkpoints());
            let ledger =
                ledger.map_or_else(|| Ledger::open(directory.path(), committee, options), Ok);
            // A start refuses a format file that names a later version.
            let Ok(ledger) = ledger.inspect_err(|_| assert_eq!(name, Path::new("format"))) else {
                continue;
            };
            let reader = ledger.get_reader();
            _ = reader.create_checker(Peer::new(&source)).check_ledger(None);
            let is_reported = reader.get_damage_log().get_finding_count() > 0;
            let is_reverted = fs::read(&path).unwrap_or_default() != edited;
            assert!(is_reported || is_reverted, "{method:?} of {name:?}, is_closed = {is_closed}");
        }
    }
}

#[test]
fn first_check_after_a_clean_stop_repairs_damage_that_changes_no_metadata() {
    let source = TestLedger::new(BLOCK_COUNT);
    let segment_count = source.ledger.get_reader().get_byte_count() / SEGMENT_BYTES;
    let (directory, ledger) = create_checked_ledger();
    close_ledger(ledger);
    emulate_unreadable_block(&get_segment_path(directory.path(), segment_count / 2), 0).unwrap();
    let ledger = open_ledger(directory.path(), build_options_without_checkpoints());
    let mut checker = ledger.get_reader().create_checker(Peer::new(&source));
    assert!(checker.check_ledger(None).unwrap().is_none());
    assert!(checker.check_ledger(None).unwrap().is_some());
    assert_contents(&ledger, &source.blocks);
}

/// Each process reads the certificates, the newest blocks and a quarter of the others.
#[test]
fn scrub_pass_continues_after_a_stop_or_a_kill() {
    for is_killed in [false, true] {
        let (directory, ledger) = create_checked_ledger();
        let byte_count = ledger.get_reader().check_ledger().unwrap().read_bytes;
        let damaged_index = ledger.get_reader().get_byte_count() / SEGMENT_BYTES * 2 / 3;
        let limit = UNRECORDED_BYTES
            + directory.path().join("certificates").metadata().unwrap().len()
            + byte_count / 4;
        drop(ledger);
        emulate_unreadable_block(&get_segment_path(directory.path(), damaged_index), 0).unwrap();
        let finds_damage = |_: &u32| {
            let ledger = open_ledger(directory.path(), build_options_without_checkpoints());
            let result = ledger.get_reader().create_checker(ByteLimit(limit)).scrub_ledger();
            match is_killed {
                true => ledger.get_reader().store_verification_times().unwrap(),
                false => close_ledger(ledger),
            }
            matches!(result, Err(ScanError::Corrupt(_)))
        };
        assert!(matches!((0..3).find(finds_damage), Some(1..)));
    }
}

/// No checkpoint is due, so no background thread writes.
fn build_options_without_checkpoints() -> LedgerOptions {
    LedgerOptions { checkpoint_interval_bytes: 1 << 20, ..build_options() }
}

fn create_checked_ledger() -> (TempDir, Ledger) {
    let (directory, _) = TestLedger::new(BLOCK_COUNT).close_ledger();
    let ledger = open_checked_ledger(directory.path());
    (directory, ledger)
}

fn open_checked_ledger(directory: &Path) -> Ledger {
    let ledger = open_ledger(directory, build_options_without_checkpoints());
    ledger.get_reader().check_ledger().unwrap();
    ledger
}

fn close_ledger(ledger: Ledger) {
    ledger.get_syncer().confirm_height(ledger.get_chain_state().header.height);
    ledger.close().unwrap();
}

/// Returns an empty table in the format of release 0.4.0.
fn encode_earlier_table() -> Vec<u8> {
    let mut bytes = vec![0; 4 + 8 + 1];
    build_options()
        .key
        .derive_key("kiravale/verification-table/v4", &())
        .append_mac(&mut bytes, 0, 0);
    bytes
}
