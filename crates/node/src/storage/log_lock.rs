//! Gives the vote log one writer within a process. The directory lock excludes other processes.

use parking_lot::Mutex;

/// Opening a vote log truncates it, so each opening holds this lock. Its value is whether the
/// supervisor has opened the log for votes.
#[derive(Debug, Default)]
pub(crate) struct VoteLogLock(Mutex<bool>);

impl VoteLogLock {
    /// Runs `open_log`, which opens the log for votes. No [`Self::run_before_votes`] overlaps or follows it.
    pub fn open_for_votes<T>(&self, open_log: impl FnOnce() -> T) -> T {
        let mut is_opened = self.0.lock();
        *is_opened = true;
        open_log()
    }

    /// Runs `write_log`, unless this process has opened the log for votes. A blocking task outlives its
    /// validator set, so it cannot rely on anything that it learned before this call.
    pub fn run_before_votes<T>(&self, write_log: impl FnOnce() -> T) -> Option<T> {
        let is_opened = self.0.lock();
        (!*is_opened).then(write_log)
    }
}
