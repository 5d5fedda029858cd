//! The limits and priorities that the operating system applies to this process.

use rustix::process::{Resource, Rlimit};

/// A third of the default scheduling weight, so that other programs cannot starve a ledger check.
const LOW_PRIORITY_NICE_VALUE: i32 = 5;

/// Lowers the CPU and I/O priority of the calling thread. Only Linux has a priority per thread.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(LOW_PRIORITY_NICE_VALUE)
    {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

/// Raises this process's soft limit of open files to the hard limit. Children inherit it.
pub fn raise_open_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // Some systems refuse an unlimited soft limit. The old limit then applies.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

pub(crate) fn get_open_file_limit() -> usize {
    rustix::process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}
