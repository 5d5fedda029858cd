//! Measures the CPU time of the store per request, background threads included. Each build and
//! commit starts with cold processor caches, as on a machine that runs many validators.
//!
//! Usage: `store_benchmark PARENT_DIRECTORY uuid7|random BLOCK_COUNT`

use std::collections::VecDeque;
use std::error::Error;
use std::time::{Duration, Instant};

use kiravale_ledger::{BlockBuilder, Ledger, LedgerOptions, LedgerScanner, MemoryIndex};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Batch, BatchHeader, BlockDraft, BlockInputs, ChainState, Digest, Envelope, Epoch, Incarnation,
    MemberId, Position, Request, RequestId, Signature, Timestamp,
};
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

const CLIENT_COUNT: usize = 2000;
const REQUESTS_PER_BLOCK: u64 = 560;
const REQUESTS_PER_MS: u64 = 40;
/// The clients' clocks differ by up to this much, so a member's ids do not arrive in order.
const CLOCK_SPREAD_MS: u64 = 100;
const UNCOMMITTED_BLOCK_COUNT: usize = 20;
/// Larger than the last-level cache.
const EVICTION_BYTES: usize = 48 << 20;
/// The payload sizes of `workloads/peak.toml`, with their weights.
const PAYLOAD_SIZES: [(usize, u32); 5] =
    [(200, 500), (450, 330), (1100, 140), (3000, 28), (10_000, 2)];
const READ_COUNT: u64 = 20_000;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments = Vec::from_iter(arguments.iter().map(String::as_str));
    let [parent_directory, id_order @ ("uuid7" | "random"), block_count] = arguments[..] else {
        return Err("usage: store_benchmark PARENT_DIRECTORY uuid7|random BLOCK_COUNT".into());
    };
    let consortium = TestConsortium::new(31, CLIENT_COUNT);
    let directory = tempfile::TempDir::with_prefix_in("ledger-benchmark-", parent_directory)?;
    let (path, committee) = (directory.path(), &consortium.committee);
    let open_ledger = || Ledger::open(path, committee.clone(), LedgerOptions::default());

    let mut ledger = open_ledger()?;
    let (mut build_time, mut commit_time) = (Duration::ZERO, Duration::ZERO);
    // It builds the same blocks on an empty index, which shows the cost of the look-ups.
    let (mut unindexed, mut unindexed_time) =
        (BlockBuilder::new(committee.clone()), Duration::ZERO);
    let empty_index = MemoryIndex::default();
    let background_start = read_background_time();
    let mut eviction_buffer = vec![0; EVICTION_BYTES];
    let mut parent = ledger.get_chain_state();
    let mut heads = VecDeque::new();
    let block_count: usize = block_count.parse()?;
    for index in 0..block_count + UNCOMMITTED_BLOCK_COUNT {
        if index < block_count {
            let draft = build_draft(&consortium, &parent, id_order == "random");
            evict_caches(&mut eviction_buffer);
            measure_cpu_time(&mut unindexed_time, || unindexed.build(&draft, &empty_index))?;
            evict_caches(&mut eviction_buffer);
            parent =
                measure_cpu_time(&mut build_time, || ledger.build(&draft))?.ok_or("no block")?;
            heads.push_back(consortium.certify_header(parent.header).into());
        }
        if let Some(head) = heads.pop_front_if(|_| index >= UNCOMMITTED_BLOCK_COUNT) {
            evict_caches(&mut eviction_buffer);
            measure_cpu_time(&mut commit_time, || ledger.commit(&head))?;
            unindexed.commit(&head.header)?;
        }
    }
    let (reader, head) = (ledger.get_reader(), ledger.get_head().ok_or("no head")?);
    let entry_count = head.header.entry_count;
    let background_time = read_background_time().saturating_sub(background_start);
    print_cost("build", build_time, entry_count);
    print_cost("build without look-ups", unindexed_time, entry_count);
    print_cost("commit", commit_time, entry_count);
    print_cost("background", background_time, entry_count);

    for (name, window) in
        [("recent certificate", REQUESTS_PER_BLOCK), ("old certificate", entry_count)]
    {
        let mut read_time = Duration::ZERO;
        measure_cpu_time(&mut read_time, || {
            (0..READ_COUNT).try_for_each(|_| {
                let position = Position(entry_count - 1 - rand::random_range(0..window));
                reader.read_certificate(position, &head).map(drop)
            })
        })?;
        print_cost(name, read_time, READ_COUNT);
    }

    let check_start = read_clock(ClockId::ProcessCPUTime);
    let start = Instant::now();
    reader.check_ledger()?;
    print_rate("check", start.elapsed(), reader.get_byte_count());
    print_cost("check", read_clock(ClockId::ProcessCPUTime) - check_start, entry_count);

    drop(ledger);
    let start = Instant::now();
    drop(open_ledger()?);
    println!("open: {:.0?}", start.elapsed());
    let start = Instant::now();
    LedgerScanner::open(path, committee.clone())?.try_for_each(|block| block.map(drop))?;
    print_rate("scan", start.elapsed(), reader.get_byte_count());
    std::fs::remove_dir_all(path.join("index"))?;
    let start = Instant::now();
    drop(open_ledger()?);
    print_rate("rebuild", start.elapsed(), reader.get_byte_count());
    Ok(())
}

/// The store verifies no signature, so the requests have none.
fn build_draft(consortium: &TestConsortium, parent: &ChainState, is_random: bool) -> BlockDraft {
    let ledger_id = *consortium.committee.get_ledger_id();
    let client = consortium.client_keys[0].get_public_key();
    let templates = PAYLOAD_SIZES.map(|(length, weight)| {
        let content = TestConsortium::build_content(0, &vec![7; length]);
        let envelope = Envelope::new(ledger_id, client, &content).expect("the content is valid");
        (envelope, content.payload, weight)
    });
    let build_request = |position: u64| {
        let template = templates.choose_weighted(&mut rand::rng(), |(.., weight)| *weight);
        let (mut envelope, payload, _) = template.expect("the weights are positive").clone();
        let client_index = rand::random_range(0..CLIENT_COUNT);
        envelope.client = consortium.client_keys[client_index].get_public_key();
        let clock_ms = position / REQUESTS_PER_MS + client_index as u64 % CLOCK_SPREAD_MS;
        let uuid7 = u128::from(clock_ms) << 80 | 7 << 76 | u128::from(position);
        let id = if is_random { rand::random() } else { uuid7 };
        envelope.request_id = RequestId(id.to_be_bytes());
        Request::assemble(&envelope, &Signature([0; 64]), &payload).expect("the content is valid")
    };
    let first = parent.header.entry_count;
    let requests: Vec<_> = (first..first + REQUESTS_PER_BLOCK).map(build_request).collect();
    let header = BatchHeader {
        owner: MemberId(0),
        incarnation: Incarnation::default(),
        sequence: parent.header.height.0,
        parent: Digest::ZERO,
        clearance_head: parent.head,
    };
    let batch = Batch::sign(header, &requests, &ledger_id, &consortium.validator_keys[0]);
    let inputs = BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() };
    let (epoch, timestamp) = (Epoch(0), Timestamp(0));
    BlockDraft {
        parent: parent.head,
        epoch,
        timestamp,
        inputs,
        batches: vec![batch],
        voted_hash: None,
    }
}

fn evict_caches(buffer: &mut [u8]) {
    buffer.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
    std::hint::black_box(buffer);
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}

fn read_background_time() -> Duration {
    let thread_time = read_clock(ClockId::ThreadCPUTime);
    read_clock(ClockId::ProcessCPUTime).saturating_sub(thread_time)
}

fn measure_cpu_time<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let start = read_clock(ClockId::ThreadCPUTime);
    let result = run();
    *total += read_clock(ClockId::ThreadCPUTime) - start;
    result
}

fn print_cost(name: &str, time: Duration, count: u64) {
    println!("{name}: {:.2} us", time.as_secs_f64() * 1e6 / count as f64);
}

fn print_rate(name: &str, time: Duration, byte_count: u64) {
    println!("{name}: {:.0} MB/s", byte_count as f64 / 1e6 / time.as_secs_f64());
}
