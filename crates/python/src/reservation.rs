//! Fixes the order of a call whose records may never be sent.

use std::mem;

use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::call_queue::QueuedRecords;
use crate::runtime::OwnerProcess;

/// The records of one call of an unordered client. Dropping it before their submission cancels that call.
#[pyclass(frozen, module = "kiravale._native")]
pub struct Reservation {
    owner: OwnerProcess,
    records: Mutex<Option<QueuedRecords>>,
}

impl Reservation {
    pub fn new(records: QueuedRecords) -> Self {
        Self { owner: OwnerProcess::get_current(), records: Mutex::new(Some(records)) }
    }

    pub fn take_records(&self) -> Option<QueuedRecords> {
        self.records.lock().take()
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        // After a fork, no thread releases the client's locks.
        if !self.owner.is_current() {
            mem::forget(self.records.get_mut().take());
        }
    }
}
