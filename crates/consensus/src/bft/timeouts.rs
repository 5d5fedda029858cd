//! B7: the timeouts of a view.

use std::time::Duration;

use crate::dissemination::Environment;
use crate::policy::{
    EXCHANGE_MARGIN, FAILING_VIEW_DELAY, MAX_EXCHANGE_GROWTH, MAX_PREMATURE_STEP_GROWTH,
    MAX_STEP_GROWTH, PREMATURE_TIMEOUT_MEMORY, STEP_MARGIN,
};

/// After this many nullified views beyond f, more than f validators are probably faulty. Each view
/// then starts with [`FAILING_VIEW_DELAY`], because its certificate is kept until a finalization.
const MAX_UNDELAYED_VIEW_COUNT: u32 = 16;
const MAX_DOUBLING_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct Timeouts {
    /// The views entered by nullification since the last finalization.
    nullified_view_count: u32,
    /// Whether the last nullification ended an open view. A late finalization does not reset it.
    has_open_view_failed: bool,
    /// Each premature timeout moves this time [`PREMATURE_TIMEOUT_MEMORY`] further. A commit does not
    /// reset it, because the slow validator that a quorum needs is still slow.
    doubled_until: Duration,
}

impl Timeouts {
    pub fn record_finalization(&mut self) {
        self.nullified_view_count = 0;
    }

    pub fn record_nullification(&mut self, was_open: bool) {
        self.has_open_view_failed = was_open;
        self.nullified_view_count += 1;
    }

    pub fn has_open_view_failed(&self) -> bool {
        self.has_open_view_failed
    }

    /// Records that this validator gave up a view that was then notarized, and so could not
    /// finalize it.
    pub fn record_premature_timeout(&mut self, now: Duration) {
        let extended = self.doubled_until.max(now) + PREMATURE_TIMEOUT_MEMORY;
        self.doubled_until = extended.min(now + MAX_DOUBLING_COUNT * PREMATURE_TIMEOUT_MEMORY);
    }

    /// Returns the time from one of this validator's steps in a view to its next. Premature
    /// timeouts extend only the wait for the others' votes (`has_voted`), because faulty leaders can
    /// provoke them and could then stall for longer.
    pub fn get_step_timeout(&self, env: &Environment, has_voted: bool) -> Duration {
        let base = 2 * env.timing.common_round_trip + STEP_MARGIN + 2 * env.timing.get_vote_delay();
        let premature_count = if has_voted { self.count_premature_timeouts(env) } else { 0 };
        grow(base, self.count_excess_views(env), MAX_STEP_GROWTH).max(grow(
            base,
            premature_count,
            MAX_PREMATURE_STEP_GROWTH,
        ))
    }

    /// Returns the time in which a message that every honest validator sends at the same step
    /// arrives. They reach the step up to one delay apart.
    pub fn get_exchange_timeout(&self, env: &Environment) -> Duration {
        grow(get_base_exchange_timeout(env), self.count_excess_views(env), MAX_EXCHANGE_GROWTH)
    }

    /// B6: returns the time from the start of a collection until missing data is given up.
    pub fn get_data_timeout(&self, env: &Environment) -> Duration {
        self.get_exchange_timeout(env) + 2 * get_base_exchange_timeout(env)
    }

    /// Returns the wait for the remaining votes after a quorum has voted. The measured quorum may
    /// include faulty validators that are nearer than the honest ones that are still missing.
    pub fn get_split_timeout(&self, env: &Environment) -> Duration {
        let doubling_count = self.count_premature_timeouts(env);
        self.get_exchange_timeout(env).max(grow(
            get_base_exchange_timeout(env),
            doubling_count,
            MAX_STEP_GROWTH,
        ))
    }

    /// Returns the time from entering a view to proposing in it.
    pub fn get_proposal_delay(&self, env: &Environment) -> Duration {
        let is_failing = self.count_excess_views(env) > MAX_UNDELAYED_VIEW_COUNT;
        if is_failing { FAILING_VIEW_DELAY } else { Duration::ZERO }
    }

    fn count_excess_views(&self, env: &Environment) -> u32 {
        self.nullified_view_count.saturating_sub(env.get_committee().get_fault_limit() as u32)
    }

    fn count_premature_timeouts(&self, env: &Environment) -> u32 {
        let remaining = self.doubled_until.saturating_sub(env.get_time());
        remaining.as_millis().div_ceil(PREMATURE_TIMEOUT_MEMORY.as_millis()) as u32
    }
}

fn get_base_exchange_timeout(env: &Environment) -> Duration {
    env.timing.common_round_trip * 3 / 2 + EXCHANGE_MARGIN + env.timing.get_vote_delay()
}

fn grow(timeout: Duration, doubling_count: u32, max_growth: Duration) -> Duration {
    (timeout * (1 << doubling_count.min(MAX_DOUBLING_COUNT))).min(timeout + max_growth)
}
