//! The latest error that a client has retried, which tells its caller the cause of a timeout.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Error;

/// It exceeds the longest pause between retries, so a failure that persists is always reported.
const FAILURE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LastFailure(Mutex<Option<(Instant, Error)>>);

impl LastFailure {
    pub fn record_error(&self, error: &Error) {
        *self.0.lock() = Some((Instant::now(), error.clone()));
    }

    pub fn get_error(&self) -> Option<Error> {
        let (failed_at, error) = self.0.lock().clone()?;
        (failed_at.elapsed() < FAILURE_LIFETIME).then_some(error)
    }
}
