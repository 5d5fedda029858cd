//! Each kind of file operation fails, once and for many calls, during commits, merges, repair and
//! recovery. No peer supplies a lost block, as if the fault hit all validators.
//!
//! `KIRAVALE_FAULT_SEED` selects other calls.

use std::path::Path;
use std::{fs, io};

use kiravale_ledger::FileOperation::{Open, Read, Rename, Sync, Write};
use kiravale_ledger::{Disk, FileFault, Ledger, LedgerOptions, Recovery, VoteLog};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::repair::{Peer, assert_no_wrong_answer, repair_ledger, scan_directory};
use crate::support::*;

const STORED_BLOCK_COUNT: u64 = 45;
/// The blocks after the stored ones cause checkpoints and a merge.
const BLOCK_COUNT: u64 = 80;
const TRIAL_COUNT: u32 = 24;

#[test]
fn faults_during_commits_and_merges_lose_no_synced_block() {
    run_ledger_trials(|_| {}, false);
}

#[test]
fn faults_during_a_repair_lose_no_synced_block() {
    run_ledger_trials(|directory| flip_stream_byte(directory, SEGMENT_BYTES + 7), true);
}

#[test]
fn faults_during_a_rebuild_lose_no_synced_block() {
    run_ledger_trials(|directory| fs::remove_dir_all(directory.join("index")).unwrap(), false);
}

#[test]
fn faults_of_the_vote_log_lose_no_synced_record() {
    let key = build_options().key;
    run_trials(|build_fault| {
        let directory = create_directory();
        VoteLog::create(Disk::default(), directory.path(), &key).unwrap();
        let open_log = || {
            VoteLog::open(Disk::default(), directory.path(), &key).map(|(log, recovery)| {
                match recovery {
                    Recovery::Records(records) => {
                        (log, records.last().map_or(0, |record| record[0]))
                    }
                    Recovery::Lost(reason) => panic!("{reason}"),
                }
            })
        };
        let (fault, mut synced_number) = (build_fault(directory.path()).inject_fault(), 0);
        let mut append_records = || {
            let (mut log, number) = open_log()?;
            assert!(number >= synced_number);
            log.append([vec![number + 1].into()]).and_then(|()| log.sync())?;
            synced_number = number + 1;
            log.rotate([[vec![number + 1].into()]])?.prune()
        };
        (0..4).for_each(|_| drop(append_records()));
        let has_failed_call = fault.has_failed_call();
        drop(fault);
        assert!(open_log().unwrap().1 >= synced_number);
        has_failed_call
    });
}

/// Passes each seeded fault to `run_trial`, which returns whether a call has failed.
fn run_trials(run_trial: impl Fn(&dyn Fn(&Path) -> FileFault) -> bool) {
    let seed = std::env::var("KIRAVALE_FAULT_SEED").map_or(1, |text| text.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(seed);
    for operation in [Open, Read, Write, Sync, Rename] {
        let mut failure_count = 0;
        for trial in 0..TRIAL_COUNT {
            let start = rng.random_range(0..4 << (trial / 3));
            let call_count = [1, rng.random_range(2..40), 1 << 60][trial as usize % 3];
            let call_indexes = start..start + call_count;
            println!("seed {seed}: {operation:?} fails at {call_indexes:?}");
            failure_count += u32::from(run_trial(&|path| FileFault {
                path: path.to_owned(),
                operation,
                call_indexes: call_indexes.clone(),
            }));
        }
        assert!(failure_count >= TRIAL_COUNT / 4, "{operation:?} failed in {failure_count} trials");
    }
}

fn run_ledger_trials(edit_files: impl Fn(&Path), is_repair_expected: bool) {
    let source = TestLedger::new(BLOCK_COUNT);
    let (original, _) = TestLedger::new(STORED_BLOCK_COUNT).reopen_ledger().close_ledger();
    run_trials(|build_fault| {
        let (directory, options) = (copy_directory(original.path()), build_options());
        edit_files(directory.path());
        let (fault, mut synced_height) =
            (build_fault(directory.path()).inject_fault(), STORED_BLOCK_COUNT);
        _ = (0..3).any(|_| {
            run_validator(directory.path(), &options, &source, &mut synced_height).is_ok()
        });
        let has_failed_call = fault.has_failed_call();
        drop(fault);

        let ledger = open_ledger(directory.path(), options.clone());
        let height = ledger.get_chain_state().header.height.0;
        assert!(height >= synced_height, "height {height}, expected {synced_height}");
        repair_ledger(&ledger, &source);
        let damaged_positions = options.damage_log.take_record().and_then(|it| it.positions);
        assert_eq!(damaged_positions.is_some(), is_repair_expected);
        assert_contents(&ledger, &source.blocks[..height as usize]);
        scan_directory(directory.path()).unwrap();
        has_failed_call
    });
}

/// Recovers, checks, commits and reads as one instance of a validator does, until the first error.
fn run_validator(
    directory: &Path,
    options: &LedgerOptions,
    source: &TestLedger,
    synced_height: &mut u64,
) -> io::Result<()> {
    let mut ledger = Ledger::open(directory, CONSORTIUM.committee.clone(), options.clone())?;
    let height = ledger.get_chain_state().header.height.0;
    assert!(height >= *synced_height, "height {height}, expected {synced_height}");
    let result = ledger.get_reader().create_checker(Peer::new(source)).check_ledger(None);
    assert_no_wrong_answer(&ledger, source);
    result.map_err(io::Error::other)?;
    for block in &source.blocks[height as usize..] {
        let state = ledger.build(&build_draft(&ledger.get_chain_state(), &block.entries))?.unwrap();
        ledger.commit(&certify_state(&state))?;
        if state.header.height.0 % 8 == 0 {
            ledger.get_syncer().sync()?;
            *synced_height = state.header.height.0;
        }
    }
    Ok(())
}
