//! L5: how many bytes the own lane sends and admits before earlier ones commit.
//!
//! A request that waits at its ingress validator costs memory once, and one that waits in a lane
//! costs it on every validator and looks like a slow sequencer (A1). So the lane sends only what
//! commits within a target delay, queues half as much again, and refuses the rest.

use std::time::Duration;

use kiravale_types::Mode;

use super::get_window_bytes;
use crate::Config;
use crate::environment::Environment;

const MIN_SEND_LIMIT_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Window {
    /// The request bytes that are admitted and in no batch yet.
    pub queued_bytes: usize,
    /// The request bytes in uncommitted batches.
    pub sent_bytes: usize,
    /// The limit of `sent_bytes`. `None` while only the genesis file limits it.
    send_limit_bytes: Option<usize>,
}

impl Window {
    pub fn can_send(&self) -> bool {
        self.send_limit_bytes.is_none_or(|limit| self.sent_bytes < limit)
    }

    pub fn get_free_bytes(&self, config: &Config) -> usize {
        let admission_limit = self.send_limit_bytes.map_or(usize::MAX, |limit| limit * 3 / 2);
        let limit = admission_limit.min(get_window_bytes(config));
        limit.saturating_sub(self.queued_bytes + self.sent_bytes)
    }

    /// Returns whether more than half of the window is in use.
    pub fn is_busy(&self, config: &Config) -> bool {
        self.get_free_bytes(config) < self.queued_bytes + self.sent_bytes
    }

    /// Adapts the limit to `delay`, the age of the oldest uncommitted batch. Only commits do so, which
    /// distinguishes overload from an outage.
    pub fn handle_commit(
        &mut self,
        env: &Environment,
        mode: Mode,
        committed_bytes: usize,
        delay: Duration,
    ) {
        self.sent_bytes -= committed_bytes;
        // BFT mode is slower, and must work off the backlog of the switch.
        let factor = if mode == Mode::Bft { 2 } else { 1 };
        let target = factor
            * (env.config.parameters.progress_timeout / 4 + 3 * env.peers.get_quorum_round_trip());
        let limit = if delay > target {
            Some((self.sent_bytes as f64 * target.div_duration_f64(delay)) as usize)
        } else {
            // An unused limit grows too, so that a burst after calm hours finds the whole window.
            let growth = committed_bytes.max(MIN_SEND_LIMIT_BYTES / 32);
            self.send_limit_bytes.map(|limit| limit + growth)
        };
        let limit = limit.map(|limit| limit.max(MIN_SEND_LIMIT_BYTES));
        self.send_limit_bytes = limit.filter(|&limit| limit < get_window_bytes(&env.config));
    }
}
