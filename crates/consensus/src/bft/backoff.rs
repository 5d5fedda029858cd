//! B7: lengthens the deadline where the measurements that define it have missed a delay.

use std::time::Duration;

use crate::dissemination::Environment;
use crate::policy::{
    FAILING_VIEW_DELAY, MAX_DEADLINE_GROWTH, MAX_PREMATURE_GROWTH, PREMATURE_TIMEOUT_MEMORY,
};

/// After this many nullified terms beyond f, more than f validators are probably faulty. Each term
/// then starts with [`FAILING_VIEW_DELAY`], because its certificate is kept until a finalization.
const MAX_UNDELAYED_TERM_COUNT: u32 = 16;
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct Backoff {
    /// The terms entered by nullification since the last finalization.
    nullified_term_count: u32,
    /// Each premature timeout moves this time [`PREMATURE_TIMEOUT_MEMORY`] further. A commit does not
    /// reset it, because the slow validator that a quorum needs is still slow.
    doubled_until: Duration,
}

impl Backoff {
    pub fn record_finalization(&mut self) {
        self.nullified_term_count = 0;
    }

    pub fn record_nullification(&mut self) {
        self.nullified_term_count += 1;
    }

    /// Records that this validator gave up a view that was then notarized, and so could not
    /// finalize it.
    pub fn record_premature_timeout(&mut self, now: Duration) {
        let extended = self.doubled_until.max(now) + PREMATURE_TIMEOUT_MEMORY;
        self.doubled_until = extended.min(now + MAX_DOUBLING_COUNT * PREMATURE_TIMEOUT_MEMORY);
    }

    /// Returns whether a term has failed since the last finalization.
    pub fn has_term_failed(&self) -> bool {
        self.nullified_term_count > 0
    }

    /// Returns whether more terms have failed than f faulty leaders explain.
    pub fn has_excess_failures(&self, env: &Environment) -> bool {
        self.count_excess_terms(env) > 0
    }

    /// Returns how long work may stay undone. Premature timeouts extend only the wait for the others'
    /// votes (`has_voted`), because faulty leaders can provoke them and could then stall for longer.
    pub fn get_timeout(&self, env: &Environment, has_voted: bool) -> Duration {
        let base = env.timing.get_bft_timeout();
        let remaining = self.doubled_until.saturating_sub(env.get_time()) * u32::from(has_voted);
        let premature_count = remaining.as_millis().div_ceil(PREMATURE_TIMEOUT_MEMORY.as_millis());
        let grow = |doubling_count: u32, max_growth| {
            (base * (1 << doubling_count.min(MAX_DOUBLING_COUNT))).min(base + max_growth)
        };
        grow(self.count_excess_terms(env), MAX_DEADLINE_GROWTH)
            .max(grow(premature_count as u32, MAX_PREMATURE_GROWTH))
    }

    /// Returns the time from entering a term to proposing in it, or to passing over its leader.
    pub fn get_term_delay(&self, env: &Environment) -> Duration {
        FAILING_VIEW_DELAY * u32::from(self.count_excess_terms(env) > MAX_UNDELAYED_TERM_COUNT)
    }

    fn count_excess_terms(&self, env: &Environment) -> u32 {
        self.nullified_term_count.saturating_sub(env.get_committee().get_fault_limit() as u32)
    }
}
