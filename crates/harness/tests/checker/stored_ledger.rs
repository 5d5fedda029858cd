//! The checker on a ledger that `kiravale-ledger` stored, at a small size and at peak size.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_harness::checker::Promise::LedgerIntegrity;
use kiravale_harness::history::{History, Purpose, Recorder};
use kiravale_ledger::{Ledger, LedgerOptions};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, CommitCertificate, Digest, Epoch, Incarnation,
    MemberId, Timestamp,
};
use rayon::prelude::*;
use tempfile::TempDir;

use crate::run::assert_violations;

const BLOCK_LENGTH: usize = 400;
const PAYLOAD: [u8; 512] = [b'x'; 512];

/// Commits `block_count` blocks to `directory`. It returns their history and the time that
/// recording the submissions took.
fn record_run(
    consortium: &TestConsortium,
    block_count: usize,
    directory: &Path,
) -> (History, Duration) {
    let TestConsortium { genesis, committee, client_keys, validator_keys, .. } = consortium;
    let mut ledger = Ledger::open(directory, committee.clone(), LedgerOptions::default()).unwrap();
    let recorder = Recorder::new(genesis.clone(), false);
    let mut recording_time = Duration::ZERO;
    for block_index in 0..block_count {
        let numbers = block_index * BLOCK_LENGTH..(block_index + 1) * BLOCK_LENGTH;
        let sign_request = |number: usize| {
            let content = TestConsortium::build_content(number as u128, &PAYLOAD);
            consortium.sign_request(number % client_keys.len(), &content)
        };
        let requests: Vec<_> = numbers.into_par_iter().map(sign_request).collect();
        let header = BatchHeader {
            owner: MemberId(0),
            incarnation: Incarnation::default(),
            sequence: block_index as u64,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let batch = Batch::sign(header, &requests, committee.get_ledger_id(), &validator_keys[0]);
        let draft = BlockDraft {
            parent: ledger.get_chain_state().head,
            epoch: Epoch(0),
            timestamp: Timestamp(1000),
            inputs: BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() },
            batches: vec![batch],
            voted_hash: None,
        };
        let head =
            Arc::new(consortium.certify_header(ledger.build(&draft).unwrap().unwrap().header));
        let entries: Vec<_> = ledger.commit(&head).unwrap()[0].iter_entries().collect();

        let started_at = Instant::now();
        let start_submission =
            |request| recorder.start_submission(request, Purpose::Original, started_at);
        let submissions: Vec<_> = requests.iter().map(start_submission).collect();
        for (submission, entry) in submissions.into_iter().zip(&entries) {
            submission.finish_certified(&CommitCertificate::new(
                entry.clone(),
                Vec::new(),
                head.clone(),
            ));
        }
        recording_time += started_at.elapsed();
        recorder.record_read(0, &entries, Some(&head));
    }
    ledger.get_syncer().sync().unwrap();
    (recorder.take_history(), recording_time)
}

#[test]
fn reports_an_edited_segment_file() {
    let consortium = TestConsortium::new(4, 3);
    let directories = [(); 4].map(|()| TempDir::new().unwrap());
    let mut histories =
        directories.each_ref().map(|directory| record_run(&consortium, 3, directory.path()).0);
    let ledgers = directories.iter().map(|directory| directory.path().to_owned());
    let ledgers: Vec<_> = consortium.committee.iter_validators().zip(ledgers).collect();
    histories[0].scan_ledgers(&ledgers);
    assert_eq!(histories[0].ledgers[3].entry_count, 3 * BLOCK_LENGTH as u64);
    assert_violations(&histories[..1], &[]);

    let segment =
        fs::read_dir(ledgers[2].1.join("segments")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&segment).unwrap();
    let payload_offset =
        bytes.windows(PAYLOAD.len()).rposition(|window| window == PAYLOAD).unwrap();
    bytes[payload_offset] = b'y';
    fs::write(&segment, bytes).unwrap();
    histories[1].scan_ledgers(&ledgers);
    assert_violations(&histories[1..2], &[LedgerIntegrity]);
}

/// One directory stands for all 31 ledgers, and is read once for each.
#[test]
#[ignore = "a measurement that writes 3 GB; docs/history-format.md has the command"]
fn checks_four_million_requests_on_31_ledgers() {
    let (consortium, directory) = (TestConsortium::new(31, 2000), TempDir::new().unwrap());
    let (mut history, recording_time) =
        record_run(&consortium, 4_000_000 / BLOCK_LENGTH, directory.path());
    println!("recording: {:?} per submission", recording_time / history.submissions.len() as u32);
    let validators = consortium.committee.iter_validators();
    let ledgers: Vec<_> =
        validators.map(|validator| (validator, directory.path().to_owned())).collect();
    let started_at = Instant::now();
    history.scan_ledgers(&ledgers);
    println!("scanned after {:.1?}", started_at.elapsed());
    assert_violations(&[history], &[]);
    println!("checked after {:.1?}", started_at.elapsed());
}
