//! Each kind of file operation fails, once and for seconds, on one validator and on all, during
//! start-up, commits, merges and repair.
//!
//! `KIRAVALE_FAULT_SEED` selects other validators and calls.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

use kiravale_ledger::{FileFault, FileOperation};
use kiravale_node::{FaultSettings, NodeConfig};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::fixture::{Cluster, VALIDATOR_COUNT};

/// It spans two attempts at recovery.
const OUTAGE_DURATION: Duration = Duration::from_millis(2500);
const FAULT_TIMEOUT: Duration = Duration::from_secs(90);
const COMMIT_THREADS: &[&str] =
    &["vote-log", "ledger", "ledger-lookup", "ledger-append", "ledger-flush"];
const MERGE_THREADS: &[&str] = &["ledger-merge"];
const REPAIR_THREADS: &[&str] = &["ledger-check", "ledger-scrub"];

#[test]
fn failing_opens_lose_no_record() {
    run_faults(FileOperation::Open);
}

#[test]
fn failing_reads_lose_no_record() {
    run_faults(FileOperation::Read);
}

#[test]
fn failing_writes_lose_no_record() {
    run_faults(FileOperation::Write);
}

#[test]
fn failing_syncs_lose_no_record() {
    run_faults(FileOperation::Sync);
}

#[test]
fn failing_renames_lose_no_record() {
    run_faults(FileOperation::Rename);
}

fn run_faults(operation: FileOperation) {
    let seed = std::env::var("KIRAVALE_FAULT_SEED").map_or(1, |text| text.parse().unwrap());
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut cluster = Cluster::start(NodeConfig::default());
    cluster.submit_records(20, 512);
    cluster.assert_ledgers_match_certificates();
    for (faulty_count, is_outage) in
        [1, VALIDATOR_COUNT].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let restarted = rng.random_range(0..VALIDATOR_COUNT);
        // A start renames one file, and makes at least this many calls of each other kind.
        let start = rng.random_range(0..if operation == FileOperation::Rename { 1 } else { 12 });
        let call_indexes = start..if is_outage { u64::MAX } else { start + 1 };
        println!(
            "seed {seed}: {call_indexes:?} fail on {faulty_count} validators from {restarted}"
        );
        let inject_fault = |index| {
            let path = cluster.get_path(index % VALIDATOR_COUNT);
            FileFault { path, operation, call_indexes: call_indexes.clone() }.inject_fault()
        };
        let faults: Vec<_> = (restarted..restarted + faulty_count).map(inject_fault).collect();
        let segment_path = cluster.get_path(restarted).join("ledger/segments/00000000.segment");
        let offset = rng.random_range(0..4096);
        let read_byte = || fs::read(&segment_path).ok()?.get(offset).copied();
        let original_byte = read_byte().unwrap();
        cluster.submit_record_during(|cluster| {
            let segment = fs::File::options().write(true).open(&segment_path).unwrap();
            segment.write_all_at(&[!original_byte], offset as u64).unwrap();
            cluster.stop_node(restarted);
            let result = cluster.try_start_node(restarted);
            if is_outage {
                thread::sleep(OUTAGE_DURATION);
            }
            cluster.wait_until(|| faults[0].has_failed_call());
            drop(faults);
            result.or_else(|_| cluster.try_start_node(restarted)).unwrap();
        });
        cluster.submit_records(8, 512);
        cluster.wait_until(|| read_byte() == Some(original_byte));
        cluster.assert_ledgers_match_certificates();
    }
    run_faults_in_each_phase(&mut cluster, operation, &mut rng);
    cluster.assert_ids_are_found();
    cluster.wait_for_optimistic_mode();
    cluster.wait_for_status(|status| status.convictions.is_empty());
}

/// The faults above mostly hit a start. These are limited to the threads of one later phase.
fn run_faults_in_each_phase(cluster: &mut Cluster, operation: FileOperation, rng: &mut SmallRng) {
    for index in 0..VALIDATOR_COUNT {
        let path = cluster.get_path(index).join(FaultSettings::FILE_NAME);
        fs::write(path, r#"{"checkpoint_interval_bytes": 4096}"#).unwrap();
        cluster.stop_node(index);
        cluster.start_node(index);
    }
    let cases = [1, VALIDATOR_COUNT].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for thread_names in [COMMIT_THREADS, MERGE_THREADS, REPAIR_THREADS] {
        for (faulty_count, is_outage) in cases.clone() {
            let first = rng.random_range(0..VALIDATOR_COUNT);
            // A repair renames one file.
            let start = rng.random_range(0..if thread_names == REPAIR_THREADS { 1 } else { 3 });
            let call_indexes = start..if is_outage { u64::MAX } else { start + 1 };
            println!("{call_indexes:?} of {thread_names:?} fail on {faulty_count} from {first}");
            let faults = Vec::from_iter((first..first + faulty_count).map(|index| {
                let (path, call_indexes) =
                    (cluster.get_path(index % VALIDATOR_COUNT), call_indexes.clone());
                FileFault { path, operation, call_indexes }.inject_in_threads(thread_names)
            }));
            let segment_path = cluster.get_path(first).join("ledger/segments/00000000.segment");
            let offset = rng.random_range(0..4096);
            let read_byte = || fs::read(&segment_path).ok()?.get(offset).copied();
            let original_byte = read_byte().unwrap();
            if thread_names == REPAIR_THREADS {
                let segment = fs::File::options().write(true).open(&segment_path).unwrap();
                segment.write_all_at(&[!original_byte], offset as u64).unwrap();
            }
            let fault_thread = thread::spawn(move || {
                let deadline = Instant::now() + FAULT_TIMEOUT;
                while !faults.iter().any(|fault| fault.has_failed_call()) {
                    assert!(Instant::now() < deadline, "no call has failed");
                    thread::sleep(Duration::from_millis(20));
                }
                if is_outage {
                    thread::sleep(OUTAGE_DURATION);
                }
            });
            while !fault_thread.is_finished() {
                cluster.submit_records(1, 4096);
                thread::sleep(Duration::from_millis(50));
            }
            fault_thread.join().unwrap();
            cluster.submit_records(4, 512);
            cluster.wait_until(|| read_byte() == Some(original_byte));
            cluster.assert_ledgers_match_certificates();
        }
    }
}
