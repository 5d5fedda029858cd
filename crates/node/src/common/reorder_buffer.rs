//! Completions that run in the order of their jobs, whichever job finishes first.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

type Completion = Box<dyn FnOnce() + Send>;

/// Holds the completion of a job until those of all earlier jobs have run.
#[derive(Default)]
pub struct ReorderBuffer {
    allocated_count: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    next_sequence: u64,
    completions: BTreeMap<u64, Completion>,
}

impl ReorderBuffer {
    /// Returns the sequence number of a new job. Each must be passed to [`Self::deliver_in_order`].
    pub fn allocate_sequence(&self) -> u64 {
        self.allocated_count.fetch_add(1, Ordering::Relaxed)
    }

    /// Runs `completion` and the later ones that it has held up, unless an earlier one is missing.
    /// Completions run one at a time.
    pub fn deliver_in_order(&self, sequence: u64, completion: impl FnOnce() + Send + 'static) {
        let State { next_sequence, completions } = &mut *self.state.lock();
        completions.insert(sequence, Box::new(completion));
        while let Some(completion) = completions.remove(next_sequence) {
            *next_sequence += 1;
            completion();
        }
    }
}
