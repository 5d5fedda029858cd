//! Compares two designs of the write path at the peak load of one validator, in real time.
//!
//! - `twice`: batches go to the vote log, whose files are reused, and entries to segments.
//! - `once`: the vote log is never pruned, and a segment holds a reference for each entry.
//!
//! Usage: `write_path_benchmark PARENT_DIRECTORY twice|once BLOCK_COUNT`

use std::error::Error;
use std::io::IoSlice;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_ledger::{AppendFile, Disk, DiskFile, FileSystem, LogPruner, VoteLog};
use rustix::time::{ClockId, clock_gettime};

const BLOCK_INTERVAL: Duration = Duration::from_millis(10);
const BATCHES_PER_BLOCK: usize = 31;
const REQUESTS_PER_BATCH: usize = 13;
const REQUEST_BYTES: usize = 740;
const REFERENCE_BYTES: usize = 12;
const FILE_BYTES: u64 = 64 << 20;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [parent_directory, design, block_count] = &arguments[..] else {
        return Err("usage: write_path_benchmark PARENT_DIRECTORY twice|once BLOCK_COUNT".into());
    };
    let (is_copied, block_count) = (design == "twice", block_count.parse::<u32>()?);
    let directory = tempfile::TempDir::with_prefix_in("write-path-", parent_directory)?;
    let disk = Disk::default();
    let mut log = VoteLog::create(disk.clone(), &directory.path().join("vote-log"))?;
    let open_segment = |index: u32| disk.open_file(&directory.path().join(index.to_string()), 0);
    let mut segment = open_segment(0)?;
    let (sender, receiver) = mpsc::channel::<(DiskFile, LogPruner)>();
    let syncer = std::thread::spawn(move || {
        receiver.into_iter().try_for_each(|(segment, pruner)| {
            segment.sync_data()?;
            if is_copied { pruner.prune() } else { Ok(()) }
        })
    });
    // It is larger than the last-level cache, so each batch is read from memory.
    let batch_bytes = REQUESTS_PER_BATCH * REQUEST_BYTES;
    let pool = Bytes::from(Vec::from_iter((0..128 << 20).map(|index: u32| index as u8)));
    let mut batches = pool.chunks_exact(batch_bytes).map(|it| pool.slice_ref(it)).cycle();

    // The log reuses a file from its second rotation on.
    let warm_up_count = 2 * FILE_BYTES as u32 / (BATCHES_PER_BLOCK * batch_bytes) as u32 + 10;
    let (mut start, mut sync_times) = (read_counters()?, Vec::new());
    for index in 0..warm_up_count + block_count {
        if index == warm_up_count {
            (start, sync_times) = (read_counters()?, Vec::new());
        }
        let started_at = Instant::now();
        let block: Vec<_> = batches.by_ref().take(BATCHES_PER_BLOCK).collect();
        block.iter().try_for_each(|batch| log.append([batch.clone()]))?;
        log.sync()?;
        sync_times.push(started_at.elapsed());
        let entries = block.iter().flat_map(|batch| batch.chunks(REQUEST_BYTES));
        let references = [0; BATCHES_PER_BLOCK * REQUESTS_PER_BATCH * REFERENCE_BYTES];
        let mut slices: Vec<_> = match is_copied {
            true => entries.map(IoSlice::new).collect(),
            false => vec![IoSlice::new(&references)],
        };
        segment.append_slices(&mut slices)?;
        if log.get_file_bytes() >= FILE_BYTES {
            let full_segment = std::mem::replace(&mut segment, open_segment(index)?);
            sender.send((full_segment, log.rotate::<[Bytes; 0]>([])?))?;
        }
        if index >= warm_up_count {
            std::thread::sleep(BLOCK_INTERVAL.saturating_sub(started_at.elapsed()));
        }
    }
    drop(sender);
    syncer.join().expect("the thread does not panic")?;
    let end = read_counters()?;
    let request_count = f64::from(block_count) * (BATCHES_PER_BLOCK * REQUESTS_PER_BATCH) as f64;
    sync_times.sort_unstable();
    println!(
        "{design}: {:.2} us and {:.0} disk bytes per request, vote p50 {:.2?}, p99 {:.2?}",
        (end.0 - start.0).as_secs_f64() * 1e6 / request_count,
        (end.1 - start.1) as f64 / request_count,
        sync_times[sync_times.len() / 2],
        sync_times[sync_times.len() * 99 / 100],
    );
    Ok(())
}

/// Returns the CPU time of this process and the bytes that it has sent to a disk.
fn read_counters() -> Result<(Duration, u64), Box<dyn Error>> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let byte_count = counters.lines().find_map(|line| line.strip_prefix("write_bytes: "));
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
    Ok((cpu_time, byte_count.ok_or("no write_bytes in /proc/self/io")?.parse()?))
}
