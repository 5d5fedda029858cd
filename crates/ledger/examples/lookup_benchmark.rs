//! Measures how many requests a second one ledger builds and commits, if each needs a look-up in its runs.
//!
//! Usage: `lookup_benchmark PARENT_DIRECTORY streams|random-ids RECORD_COUNT`
//!
//! It stores `RECORD_COUNT` records, each of which creates a stream or has a random id. It then appends to
//! uniformly drawn streams, or adds random ids: with the index in the page cache, and with the index evicted
//! every second. A record takes about 400 bytes of disk with a stream, and 280 without.

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use kiravale_ledger::{Ledger, LedgerOptions, PendingCommit};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, Digest, Envelope, Epoch, Incarnation, MemberId,
    PublicKey, Request, RequestId, Signature, Timestamp,
};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

const BATCH_REQUEST_COUNT: u64 = 100;
const BLOCK_BATCH_COUNT: usize = 10;
/// The batches that have arrived and are in no block yet.
const WAITING_BATCH_COUNT: usize = 50;
/// A phase ends after this many requests or this time.
const PHASE_REQUEST_COUNT: u64 = 1_000_000;
const PHASE_DURATION: Duration = Duration::from_secs(6);

struct Benchmark {
    consortium: TestConsortium,
    ledger: Ledger,
    has_streams: bool,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
    let [parent_directory, kind @ ("streams" | "random-ids"), record_count] = arguments[..] else {
        return Err(
            "usage: lookup_benchmark PARENT_DIRECTORY streams|random-ids RECORD_COUNT".into()
        );
    };
    let (consortium, record_count) = (TestConsortium::new(4, 1), record_count.parse::<u64>()?);
    let directory = tempfile::TempDir::with_prefix_in("ledger-benchmark-", parent_directory)?;
    let ledger =
        Ledger::open(directory.path(), consortium.committee.clone(), LedgerOptions::default())?;
    let mut benchmark = Benchmark { consortium, ledger, has_streams: kind == "streams" };
    for start in (0..record_count).step_by(PHASE_REQUEST_COUNT as usize) {
        let count = PHASE_REQUEST_COUNT.min(record_count - start);
        let batches = benchmark.create_batches(count, |index| start + index);
        benchmark.commit_batches(batches, Duration::MAX)?;
    }
    wait_for_merges(&directory.path().join("index"))?;
    for is_evicted in [false, true, false, true] {
        let draw_stream = |_| rand::random_range(0..record_count);
        let batches = benchmark.create_batches(PHASE_REQUEST_COUNT, draw_stream);
        let (index_path, is_running) = (directory.path().join("index"), AtomicBool::new(true));
        for_each_file(&index_path, |mut file| match is_evicted {
            true => evict_file(file),
            false => io::copy(&mut file, &mut io::sink()).map(drop),
        })?;
        let start = Instant::now();
        let (request_count, build_times, duration) = thread::scope(|scope| {
            scope.spawn(|| {
                while is_evicted && is_running.load(Ordering::Relaxed) {
                    thread::sleep(Duration::from_secs(1));
                    for_each_file(&index_path, evict_file).expect("the index is readable");
                }
            });
            let result = benchmark.commit_batches(batches, PHASE_DURATION);
            is_running.store(false, Ordering::Relaxed);
            result.map(|(count, build_times)| (count, build_times, start.elapsed()))
        })?;
        let rate = request_count as f64 / duration.as_secs_f64();
        let name = if is_evicted { "evicted" } else { "cached" };
        let build_time = build_times.iter().sum::<Duration>() / request_count as u32;
        let max_time = build_times.iter().max().ok_or("no block")?;
        println!(
            "{name}: {rate:.0} requests/s, build {build_time:.1?} each and {max_time:.0?} at most"
        );
    }
    Ok(())
}

impl Benchmark {
    /// The store verifies no signature, so the requests have none.
    fn create_batches(&self, count: u64, get_stream: impl Fn(u64) -> u64 + Sync) -> Vec<Batch> {
        let Self { consortium, has_streams, .. } = self;
        let (ledger_id, client) =
            (*consortium.committee.get_ledger_id(), consortium.client_keys[0].get_public_key());
        let template = Envelope::new(ledger_id, client, &TestConsortium::build_content(0, b""));
        let template = template.expect("the content is valid");
        let first_position = self.ledger.get_chain_state().header.entry_count;
        let create_request = |index: u64| {
            let mut envelope = template.clone();
            let position = u128::from(first_position + index);
            let uuid7 = (position / 100) << 80 | 7 << 76 | position;
            let uuid4 = rand::random::<u128>() & !(15 << 76) | 4 << 76;
            envelope.request_id = RequestId(if *has_streams { uuid7 } else { uuid4 }.to_be_bytes());
            envelope.streams.extend(has_streams.then(|| EnvelopeUpdate {
                owner: Some(MemberId(0)),
                name_key: PublicKey(Digest::hash_value("stream", &get_stream(index)).0),
                expected_version: None,
                next_writers: None,
                name_proof: None,
                may_create: true,
            }));
            Request::assemble(&envelope, &Signature([0; 64]), b"").expect("the content is valid")
        };
        let create_batch = |sequence: u64| {
            let start = sequence * BATCH_REQUEST_COUNT;
            let requests = Vec::from_iter((start..start + BATCH_REQUEST_COUNT).map(create_request));
            let (owner, incarnation) = (MemberId(0), Incarnation::default());
            let (parent, clearance_head) = (Digest::ZERO, Digest::ZERO);
            let header = BatchHeader { owner, incarnation, sequence, parent, clearance_head };
            Batch::sign(header, &requests, &ledger_id, &consortium.validator_keys[0])
        };
        (0..count.div_ceil(BATCH_REQUEST_COUNT)).into_par_iter().map(create_batch).collect()
    }

    /// Builds on this thread and appends on another, as a validator does. It returns the number of
    /// committed requests and the duration of each build.
    fn commit_batches(
        &mut self,
        batches: Vec<Batch>,
        timeout: Duration,
    ) -> io::Result<(u64, Vec<Duration>)> {
        let Self { consortium, ledger, .. } = self;
        let (start, reader) = (Instant::now(), ledger.get_reader());
        let first_position = ledger.get_chain_state().header.entry_count;
        let (sender, receiver) = mpsc::sync_channel::<PendingCommit>(16);
        let appender =
            thread::spawn(|| receiver.into_iter().try_for_each(|it| it.append_blocks().map(drop)));
        let (mut arrivals, mut waiting) = (batches.into_iter(), VecDeque::new());
        let mut build_times = Vec::new();
        while start.elapsed() < timeout {
            let arrived = arrivals.by_ref().take(WAITING_BATCH_COUNT - waiting.len());
            waiting.extend(arrived.inspect(|batch| reader.prefetch_batch(batch)));
            if waiting.is_empty() {
                break;
            }
            let draft = BlockDraft {
                parent: ledger.get_chain_state().head,
                epoch: Epoch(0),
                timestamp: Timestamp(0),
                inputs: BlockInputs::default(),
                batches: waiting.drain(..BLOCK_BATCH_COUNT.min(waiting.len())).collect(),
                voted_hash: None,
            };
            let build_start = Instant::now();
            let state = ledger.build(&draft)?.expect("the parent is the head");
            build_times.push(build_start.elapsed());
            let commit = ledger.start_commit(&Arc::new(consortium.certify_header(state.header)))?;
            if sender.send(commit.expect("the block is new")).is_err() {
                break;
            }
        }
        drop(sender);
        appender.join().expect("an append does not panic")?;
        Ok((ledger.get_chain_state().header.entry_count - first_position, build_times))
    }
}

/// Merges are paced, and only their large runs have filters that stay on disk.
fn wait_for_merges(index_path: &Path) -> io::Result<()> {
    let measure_files = || {
        let lengths =
            fs::read_dir(index_path)?.filter_map(|it| Some(it.ok()?.metadata().ok()?.len()));
        io::Result::Ok(lengths.sum::<u64>())
    };
    let mut byte_count = 0;
    while std::mem::replace(&mut byte_count, measure_files()?) != byte_count {
        thread::sleep(Duration::from_secs(5));
    }
    Ok(())
}

/// A merge may delete a file meanwhile.
fn for_each_file(directory: &Path, handle: impl Fn(fs::File) -> io::Result<()>) -> io::Result<()> {
    fs::read_dir(directory)?
        .filter_map(|it| fs::File::open(it.ok()?.path()).ok())
        .try_for_each(handle)
}

fn evict_file(file: fs::File) -> io::Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}
