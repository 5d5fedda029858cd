//! The recorder and the directory format.

use std::fs;
use std::time::Instant;

use kiravale_harness::checker::Promise::LedgerPrefix;
use kiravale_harness::history::{FaultClass, History, Outcome, Purpose, Recorder, read_histories};
use kiravale_types::merkle::verify_inclusion_proof;
use kiravale_types::{CommitCertificate, Digest};
use tempfile::TempDir;

use crate::run::{TestRun, assert_violations};

/// Records the submission of entry `position`, which must be 0 or 1, under the head at that entry.
fn record_history(run: &TestRun, position: usize) -> History {
    let recorder = Recorder::new(run.consortium.genesis.clone(), true);
    let (entry, head) = (run.get_entry(position), &run.history.heads[position]);
    let merkle_path = (0..position).map(|sibling| run.get_inclusion(sibling).leaf_hash).collect();
    let pending = recorder.start_submission(&entry.request, Purpose::Original, Instant::now());
    pending.finish_certified(&CommitCertificate::new(entry.clone(), merkle_path, head.clone()));
    recorder.record_read(0, &[entry], Some(head));
    drop(recorder.start_malformed_submission(b"\x01", Instant::now()));
    recorder.take_history()
}

#[test]
fn merges_recorded_histories_through_their_files() {
    let mut run = TestRun::new();
    run.ledgers.iter_mut().for_each(|ledger| ledger.truncate(2));
    run.add_fault(FaultClass::Benign, &[1], 1.0, Some(2.0));
    let mut histories = [record_history(&run, 0), record_history(&run, 1)];
    histories[0].faults = run.history.faults.clone();
    histories[0].ledgers = run.build_history().ledgers;
    histories[1].ledgers = histories[0].ledgers.split_off(2);
    let directory = TempDir::new().unwrap();
    histories[0].write_to_directory(directory.path(), "first").unwrap();
    histories[1].write_to_directory(directory.path(), "second").unwrap();
    drop(run);

    let merged_histories = read_histories(directory.path()).unwrap();
    assert_violations(&merged_histories, &[]);
    for (merged, expected) in merged_histories.into_iter().zip(histories) {
        assert_eq!(merged.submissions[1].outcome, Outcome::Unanswered);
        assert_eq!(History { ledgers: expected.ledgers.clone(), ..merged }, expected);
    }
}

#[test]
fn keeps_enough_raw_bytes_to_verify_inclusion() {
    let history = record_history(&TestRun::new(), 1);
    let raw = history.submissions[0].raw.clone().unwrap().certificate.unwrap();
    let (height, timestamp) = (raw.height.0.to_le_bytes(), raw.timestamp.0.to_le_bytes());
    let leaf_hash = Digest::hash_parts(&[&[0], &height, &timestamp, &raw.signed_envelope]);
    let path: Vec<_> = raw.merkle_path.chunks(32).map(|hash| hash.try_into().unwrap()).collect();
    assert!(verify_inclusion_proof(leaf_hash, 1, &path, 2, &history.heads[0].header.tree_root));
}

#[test]
fn writes_one_block_file_per_distinct_chain() {
    let mut run = TestRun::new();
    run.ledgers[3] = run.build_ledger([0, 2, 1].map(|position| run.get_entry(position).request));
    let directory = TempDir::new().unwrap();
    run.build_history().write_to_directory(directory.path(), "local").unwrap();
    let has_block_file =
        |index| directory.path().join(format!("local/blocks-{index}.jsonl")).exists();
    assert_eq!([0, 1, 2, 3].map(has_block_file), [true, false, false, true]);
    assert_violations(&read_histories(directory.path()).unwrap(), &[LedgerPrefix]);
}

#[test]
fn names_the_cause_when_a_file_is_unusable() {
    let cases = [
        ("manifest.json", "{\"version\": 2}", "unsupported history version 2, expected 1"),
        ("reads.jsonl", "\r\n{}\n", "reads.jsonl, line 2: missing field"),
        ("blocks-0.jsonl", "", "does not match its header_hashes"),
    ];
    for (file_name, text, expected_message) in cases {
        let (run, directory) = (TestRun::new(), TempDir::new().unwrap());
        run.build_history().write_to_directory(directory.path(), "local").unwrap();
        fs::write(directory.path().join("local").join(file_name), text).unwrap();
        let message = format!("{:#}", read_histories(directory.path()).unwrap_err());
        assert!(message.contains(expected_message), "{message}");
    }
}
