//! The errors of a ledger that has stopped until it is reopened.

use std::error::Error;
use std::io;

use crate::error_causes::{find_os_error, iter_causes};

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
        iter_causes(error).find_map(|cause| cause.downcast_ref().copied())
    }
}

pub fn copy_error(error: &io::Error) -> io::Error {
    match (PlannedReopening::find_cause(error), find_os_error(error)) {
        (Some(reopening), _) => io::Error::other(reopening),
        (None, Some(code)) => io::Error::from_raw_os_error(code),
        (None, None) => io::Error::new(error.kind(), error.to_string()),
    }
}
