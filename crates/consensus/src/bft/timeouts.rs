//! B7: the timeouts of a view.

use std::time::Duration;

use crate::environment::Environment;

/// The part of the step timeout that does not depend on round trips: verification and fsync.
const STEP_MARGIN: Duration = Duration::from_millis(400);
const EXCHANGE_MARGIN: Duration = Duration::from_millis(50);
/// Growth never takes a timeout above this.
const MAX_GROWN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_DOUBLING_COUNT: u32 = 6;
/// How long one premature timeout keeps the timeouts doubled.
const PREMATURE_TIMEOUT_MEMORY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Timeouts {
    /// The views entered by nullification since the last finalization.
    nullified_view_count: u32,
    /// Each premature timeout moves this time [`PREMATURE_TIMEOUT_MEMORY`] further. A commit does not
    /// reset it, because the slow validator that a quorum needs is still slow.
    doubled_until: Duration,
}

impl Timeouts {
    pub fn record_finalization(&mut self) {
        self.nullified_view_count = 0;
    }

    pub fn record_nullification(&mut self) {
        self.nullified_view_count += 1;
    }

    /// Records that this validator gave up a view that was then notarized, and so could not
    /// finalize it.
    pub fn record_premature_timeout(&mut self, now: Duration) {
        let extended = self.doubled_until.max(now) + PREMATURE_TIMEOUT_MEMORY;
        self.doubled_until = extended.min(now + MAX_DOUBLING_COUNT * PREMATURE_TIMEOUT_MEMORY);
    }

    /// Returns the time from one of this validator's steps in a view to its next.
    pub fn get_step_timeout(&self, env: &Environment) -> Duration {
        let peers = &env.peers;
        self.grow(
            env,
            2 * peers.get_quorum_round_trip() + 6 * peers.get_pacing_interval() + STEP_MARGIN,
        )
    }

    /// Returns the time in which a message that every honest validator sends at the same step
    /// arrives. They reach the step up to one delay apart.
    pub fn get_exchange_timeout(&self, env: &Environment) -> Duration {
        let peers = &env.peers;
        self.grow(
            env,
            peers.get_quorum_round_trip() * 3 / 2
                + 2 * peers.get_pacing_interval()
                + EXCHANGE_MARGIN,
        )
    }

    fn grow(&self, env: &Environment, timeout: Duration) -> Duration {
        let fault_limit = env.get_committee().get_fault_limit() as u32;
        let remaining = self.doubled_until.saturating_sub(env.get_time());
        let premature_count =
            remaining.as_millis().div_ceil(PREMATURE_TIMEOUT_MEMORY.as_millis()) as u32;
        let doubling_count =
            self.nullified_view_count.saturating_sub(fault_limit).max(premature_count);
        (timeout * (1 << doubling_count.min(MAX_DOUBLING_COUNT)))
            .min(MAX_GROWN_TIMEOUT.max(timeout))
    }
}
