//! The threads that hash blocks for one scan.

use std::io;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// They hash about as fast as an NVMe disk reads.
const MAX_THREAD_COUNT: usize = 8;

/// A thread pool whose threads inherit their creator's priority. The default has no threads and
/// runs everything on the caller's.
#[derive(Debug, Default, Clone)]
pub struct Workers(Option<std::sync::Arc<ThreadPool>>);

impl Workers {
    /// Returns as many threads as a scan of `byte_count` bytes can use: one per 64 MiB.
    pub fn spawn_for_scan(byte_count: u64) -> io::Result<Self> {
        Self::spawn(byte_count >> 26)
    }

    /// Returns at most `max_count` threads, and leaves half of the processors to consensus.
    pub fn spawn_for_check(max_count: u64) -> io::Result<Self> {
        Self::spawn(max_count.min(count_cpus() as u64 / 2))
    }

    fn spawn(max_count: u64) -> io::Result<Self> {
        let thread_count = count_cpus().min(MAX_THREAD_COUNT).min(max_count as usize);
        if thread_count <= 1 {
            return Ok(Self::default());
        }
        let builder = ThreadPoolBuilder::new().thread_name(|_| "ledger-hash".to_owned());
        Ok(Self(Some(builder.num_threads(thread_count).build().map_err(io::Error::other)?.into())))
    }

    pub fn get_thread_count(&self) -> usize {
        self.0.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    pub fn map_items<T: Send, U: Send>(
        &self,
        items: Vec<T>,
        map: impl Fn(T) -> U + Send + Sync,
    ) -> Vec<U> {
        match &self.0 {
            Some(pool) => pool.install(|| items.into_par_iter().map(map).collect()),
            None => items.into_iter().map(map).collect(),
        }
    }

    pub fn run_both<A: Send, B: Send>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        match &self.0 {
            Some(pool) => pool.join(first, second),
            None => (first(), second()),
        }
    }
}

fn count_cpus() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
