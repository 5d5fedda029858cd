//! The short check of S1, and the order of a scrub pass (T3).

use std::path::Path;
use std::time::Duration;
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
fn short_check_reads_only_the_new_blocks_also_after_clean_stops() {
    let (directory, mut ledger) = create_checked_ledger();
    let tail_bytes = measure_short_check(&ledger);
    assert!(tail_bytes < ledger.get_reader().get_byte_count() / 4);
    for _ in 0..2 {
        close_ledger(ledger);
        ledger = open_ledger(directory.path(), build_options_without_sample());
        assert_eq!(measure_short_check(&ledger), tail_bytes);
    }
    let old_bytes = ledger.get_reader().get_byte_count();
    commit_blocks(&mut ledger, 30);
    let new_bytes = ledger.get_reader().get_byte_count() - old_bytes;
    assert!(measure_short_check(&ledger) >= tail_bytes + new_bytes);
}

#[test]
fn short_check_is_whole_after_any_fault() {
    type Fault = fn(Ledger, &Path) -> Option<Ledger>;
    let faults: [(&str, Fault); 6] = [
        ("a kill", |ledger, _| {
            ledger.get_reader().store_verification_times().map(|()| None).unwrap()
        }),
        ("a finding", |ledger, _| {
            ledger.get_reader().get_damage_log().record_file("vote-log".as_ref());
            Some(ledger)
        }),
        ("a finding before a clean stop", |ledger, _| {
            ledger.get_reader().get_damage_log().record_file("vote-log".as_ref());
            close_ledger(ledger);
            None
        }),
        ("the table of an earlier clean stop", |ledger, directory| {
            close_ledger(ledger);
            let table = fs::read(directory.join(TABLE_FILE)).unwrap();
            drop(open_ledger(directory, build_options_without_sample()));
            fs::write(directory.join(TABLE_FILE), table).map(|()| None).unwrap()
        }),
        ("an edited table", |ledger, directory| {
            close_ledger(ledger);
            flip_byte(&directory.join(TABLE_FILE), 10);
            None
        }),
        ("expired records", |ledger, directory| {
            close_ledger(ledger);
            let options = build_options_without_sample();
            let options = LedgerOptions { max_verification_age: Duration::ZERO, ..options };
            Some(open_ledger(directory, options))
        }),
    ];
    for (name, inject_fault) in faults {
        let (directory, ledger) = create_checked_ledger();
        let whole_bytes = ledger.get_reader().check_ledger().unwrap().read_bytes;
        let ledger = inject_fault(ledger, directory.path())
            .unwrap_or_else(|| open_ledger(directory.path(), build_options_without_sample()));
        assert_eq!(measure_short_check(&ledger), whole_bytes, "{name}");
    }
}

#[test]
fn no_edit_that_changes_file_metadata_passes_the_short_check_unreported() {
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
                (CONSORTIUM.committee.clone(), build_options_without_sample());
            let ledger =
                ledger.map_or_else(|| Ledger::open(directory.path(), committee, options), Ok);
            // A start refuses a format file that names a later version.
            let Ok(ledger) = ledger.inspect_err(|_| assert_eq!(name, Path::new("format"))) else {
                continue;
            };
            let reader = ledger.get_reader();
            _ = reader.create_checker(Peer::new(&source)).check_unverified_files();
            let is_reported = reader.get_damage_log().get_finding_count() > 0;
            let is_reverted = fs::read(&path).unwrap_or_default() != edited;
            assert!(is_reported || is_reverted, "{method:?} of {name:?}, is_closed = {is_closed}");
        }
    }
}

#[test]
fn repeated_short_checks_find_damage_that_changes_no_metadata() {
    let source = TestLedger::new(BLOCK_COUNT);
    let segment_count = source.ledger.get_reader().get_byte_count() / SEGMENT_BYTES;
    for (short_check_bytes, max_check_count) in
        [(LedgerOptions::default().short_check_bytes, 1), (4 * SEGMENT_BYTES, segment_count / 2)]
    {
        let (directory, ledger) = create_checked_ledger();
        close_ledger(ledger);
        emulate_unreadable_block(&get_segment_path(directory.path(), segment_count / 2), 0)
            .unwrap();
        let options = LedgerOptions { short_check_bytes, ..build_options_without_sample() };
        let ledger = open_ledger(directory.path(), options);
        let mut checker = ledger.get_reader().create_checker(Peer::new(&source));
        assert!((0..max_check_count).any(|_| checker.check_unverified_files().unwrap().is_none()));
        assert!(checker.check_unverified_files().unwrap().is_some());
        assert_contents(&ledger, &source.blocks);
    }
}

/// Each process reads the certificates, the newest blocks and a quarter of the others.
#[test]
fn scrub_pass_continues_after_a_stop_or_a_kill() {
    for is_killed in [false, true] {
        let (directory, ledger) = create_checked_ledger();
        let byte_count = ledger.get_reader().check_ledger().unwrap().read_bytes;
        let damaged_index = ledger.get_reader().get_byte_count() / SEGMENT_BYTES * 2 / 3;
        let limit = measure_short_check(&ledger)
            + directory.path().join("certificates").metadata().unwrap().len()
            + byte_count / 4;
        drop(ledger);
        emulate_unreadable_block(&get_segment_path(directory.path(), damaged_index), 0).unwrap();
        let finds_damage = |_: &u32| {
            let ledger = open_ledger(directory.path(), build_options_without_sample());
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
fn build_options_without_sample() -> LedgerOptions {
    LedgerOptions { short_check_bytes: 0, checkpoint_interval_bytes: 1 << 20, ..build_options() }
}

fn create_checked_ledger() -> (TempDir, Ledger) {
    let (directory, _) = TestLedger::new(BLOCK_COUNT).close_ledger();
    let ledger = open_checked_ledger(directory.path());
    (directory, ledger)
}

fn open_checked_ledger(directory: &Path) -> Ledger {
    let ledger = open_ledger(directory, build_options_without_sample());
    ledger.get_reader().check_ledger().unwrap();
    ledger
}

fn close_ledger(ledger: Ledger) {
    ledger.get_syncer().confirm_height(ledger.get_chain_state().header.height);
    ledger.close().unwrap();
}

/// Returns the length of the blocks that a short check reads.
fn measure_short_check(ledger: &Ledger) -> u64 {
    let mut checker = ledger.get_reader().create_checker(ByteLimit(u64::MAX));
    checker.check_unverified_files().unwrap().unwrap().read_bytes
}
