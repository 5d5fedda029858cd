//! The errors of a ledger that has stopped until it is reopened.

use std::error::Error;
use std::io;

use crate::ScanError;

#[derive(Debug, thiserror::Error)]
#[error("ledger must be reopened")]
pub struct UnusableLedger(#[source] pub io::Error);

/// The ledger has stopped itself without a failure, because only recovery can index some stored blocks.
#[derive(Debug, Clone, Copy, thiserror::Error)]
#[error("{0}; reopening the ledger recovers them")]
pub struct PlannedReopening(pub(super) &'static str);

impl PlannedReopening {
    /// Returns the reopening that has caused `error`, if one has.
    pub fn find_cause(error: &(dyn Error + 'static)) -> Option<Self> {
        // The `source` of these two types skips the error that they wrap.
        let cause = match (error.downcast_ref::<io::Error>(), error.downcast_ref()) {
            (Some(error), _) => error.get_ref().map(|inner| inner as &dyn Error),
            (_, Some(ScanError::Io(inner))) => Some(inner as &dyn Error),
            _ => error.source(),
        };
        error.downcast_ref().copied().or_else(|| Self::find_cause(cause?))
    }
}

pub fn copy_error(error: &io::Error) -> io::Error {
    match (PlannedReopening::find_cause(error), error.raw_os_error()) {
        (Some(reopening), _) => io::Error::other(reopening),
        (None, Some(code)) => io::Error::from_raw_os_error(code),
        (None, None) => io::Error::new(error.kind(), error.to_string()),
    }
}
