//! Simulated time, the task queue and the run's only source of randomness.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::NodeId;
use crate::network::Packet;
use crate::node::Job;

/// Runs tasks in order of time, and in order of scheduling within one instant.
pub(crate) struct Scheduler<T = Task> {
    pub(crate) rng: ChaCha8Rng,
    now: Duration,
    /// The time in microseconds, the sequence number and the index in `tasks`.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    tasks: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    scheduled_count: u64,
}

pub(crate) enum Task {
    Deliver(Packet),
    /// Tells a node that its link to a peer works again, once it does.
    Reconnect(NodeId, ValidatorIndex),
    /// A job of the process with this start count. It is void after a crash.
    Run(NodeId, u64, Job),
    PollClients,
}

impl<T> Scheduler<T> {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            queue: BinaryHeap::new(),
            tasks: Vec::new(),
            free_indexes: Vec::new(),
            scheduled_count: 0,
        }
    }

    pub(crate) fn get_now(&self) -> Duration {
        self.now
    }

    /// Returns a uniformly distributed duration from zero to `maximum`.
    pub(crate) fn draw_duration(&mut self, maximum: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=maximum.as_micros() as u64))
    }

    /// Schedules `task` at `time`, rounded up to a microsecond.
    pub(crate) fn schedule_at(&mut self, time: Duration, task: T) {
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.tasks.push(None);
            self.tasks.len() - 1
        });
        self.tasks[index] = Some(task);
        self.scheduled_count += 1;
        let time_us = time.max(self.now).as_nanos().div_ceil(1000) as u64;
        self.queue.push(Reverse((time_us, self.scheduled_count, index)));
    }

    /// Schedules `task` after a random delay of at most `max_delay`.
    pub(crate) fn schedule_within(&mut self, max_delay: Duration, task: T) {
        let time = self.now + self.draw_duration(max_delay);
        self.schedule_at(time, task);
    }

    /// Advances to the next task and returns it, or advances to `deadline` if that is earlier.
    pub(crate) fn pop_task(&mut self, deadline: Duration) -> Option<T> {
        let next = self.queue.peek().map(|entry| Duration::from_micros(entry.0.0));
        let Some(time) = next.filter(|&time| time <= deadline) else {
            self.now = self.now.max(deadline);
            return None;
        };
        let Reverse((_, _, index)) = self.queue.pop()?;
        self.now = time;
        self.free_indexes.push(index);
        self.tasks[index].take()
    }
}
