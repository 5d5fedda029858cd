//! Uses the memory of a run on tmpfs once before the run.
//!
//! A virtual machine's first use of a page faults to the hypervisor. One validator would not notice,
//! but 31 on one machine take about 1 GB of new pages per second, and a machine's first run would
//! measure those faults (`journal/baseline.md`).

use std::io::{self, Write};
use std::path::Path;
use std::thread;

use rustix::fs::{FsWord, statfs};

use crate::load::Schedule;

const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// What a ledger stores for a request beyond its payload: envelope, signature and indexes.
const REQUEST_OVERHEAD_BYTES: u64 = 350;
const BLOCK_BYTES: usize = 1 << 20;

/// If `directory` is on tmpfs, writes and deletes as many bytes as the ledgers will hold, at most
/// half of the free space.
pub(super) fn warm_up_memory(
    directory: &Path,
    schedule: &Schedule,
    validator_count: usize,
) -> io::Result<()> {
    let file_system = statfs(directory)?;
    if file_system.f_type != TMPFS_MAGIC {
        return Ok(());
    }
    let request_bytes = schedule
        .arrivals
        .iter()
        .map(|arrival| u64::from(arrival.payload_bytes) + REQUEST_OVERHEAD_BYTES);
    let free_bytes = file_system.f_bavail * file_system.f_bsize as u64;
    let total_bytes = (request_bytes.sum::<u64>() * validator_count as u64).min(free_bytes / 2);
    let thread_count = thread::available_parallelism()?.get();
    let block = vec![0; BLOCK_BYTES];
    let write_file = || {
        let mut file = tempfile::tempfile_in(directory)?;
        for _ in 0..total_bytes / (thread_count * BLOCK_BYTES) as u64 {
            file.write_all(&block)?;
        }
        Ok(file)
    };
    // Every file stays open until all are written, or the writers would reuse one another's pages.
    let files: io::Result<Vec<_>> = thread::scope(|scope| {
        let writers: Vec<_> = (0..thread_count).map(|_| scope.spawn(write_file)).collect();
        writers.into_iter().map(|writer| writer.join().expect("a writer does not panic")).collect()
    });
    files.map(drop)
}
