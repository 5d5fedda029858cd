//! Orders the stop of a process and the point from which its ledger must be closed.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

/// A recovery can end at any step until it passes the gate, which it does before it marks the ledger as
/// open. Clones share it.
#[derive(Debug, Default, Clone)]
pub struct OpeningGate(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    is_closed: bool,
    is_passed: bool,
}

impl OpeningGate {
    /// Fails every later opening with [`io::ErrorKind::Interrupted`]. Returns whether one has passed.
    pub fn close_gate(&self) -> bool {
        let mut state = self.0.lock();
        state.is_closed = true;
        state.is_passed
    }

    /// Fails with [`io::ErrorKind::Interrupted`] once the gate is closed.
    pub fn pass_gate(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        if state.is_closed {
            return Err(io::Error::new(io::ErrorKind::Interrupted, "the process is stopping"));
        }
        state.is_passed = true;
        Ok(())
    }
}
