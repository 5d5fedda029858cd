//! D5: alternates between the live path and downloads while the validator is subscribed to batches.
//!
//! A download of blocks whose batches arrive anyway doubles the traffic, which delays those batches and so
//! causes the next download. Each download therefore ends at a fixed height, and the live path then gets the
//! time to build the blocks that have committed meanwhile.

use std::time::Duration;

use kiravale_types::Height;

use crate::dissemination::Environment;
use crate::policy::{CONGESTION_MEMORY, LIVE_PATH_TIMEOUT, MAX_CALM_CONGESTION};

#[derive(Default)]
pub(super) struct LivePath {
    state: State,
    /// The blocks that are known to be committed before this time may hold batches that were not sent here.
    incomplete_until: Duration,
    /// Until then a late batch is probably queued: a download has ended on a link with a queue.
    congested_until: Duration,
}

#[derive(Default, Clone, Copy)]
enum State {
    /// No committed block is known to be missing.
    #[default]
    Current,
    /// A download starts unless the live path reaches `target_height` by `deadline`.
    Waiting { target_height: Height, deadline: Duration },
    /// The download ends at `final_height`.
    Downloading { final_height: Height, started_at: Duration },
    /// A download has ended. The next starts at `deadline`, unless the live path has reached `target_height`
    /// or fewer than `missing_count` blocks are missing.
    Recovering { target_height: Height, missing_count: u64, deadline: Duration, timeout: Duration },
}

impl LivePath {
    /// Records that a peer has sent no batches until now.
    pub fn record_subscription(&mut self, env: &Environment) {
        self.incomplete_until = env.get_time() + compute_exchange_duration(env);
    }

    /// `height` is the committed one, and `target_height` the highest that is known to be committed.
    pub fn update_state(
        &mut self,
        env: &mut Environment,
        (height, target_height): (Height, Height),
        is_voting: bool,
    ) {
        let (now, missing_count) = (env.get_time(), target_height.0.saturating_sub(height.0));
        let download = State::Downloading { final_height: target_height, started_at: now };
        if env.peers.is_far_behind(env.config.own_index) {
            self.record_subscription(env);
            self.state = download;
            return;
        }
        if self.get_download_height().is_some() && env.get_congestion() > MAX_CALM_CONGESTION {
            self.congested_until = now + CONGESTION_MEMORY;
        }
        let max_delay = env.timing.commit_timeout + compute_exchange_duration(env);
        let delay = if self.is_congested(env) { max_delay } else { Duration::ZERO };
        let waiting = State::Waiting { target_height, deadline: now + LIVE_PATH_TIMEOUT + delay };
        let start_recovery = |timeout| State::Recovering {
            target_height,
            missing_count,
            deadline: now + timeout,
            timeout,
        };
        self.state = match self.state {
            State::Downloading { started_at, .. } if !env.is_due(self.incomplete_until) => {
                State::Downloading { final_height: target_height, started_at }
            }
            _ if missing_count == 0 => State::Current,
            // Before it votes, a validator fetches no batch of a gap, so the live path cannot close that.
            State::Current if !is_voting && now < self.incomplete_until => download,
            State::Waiting { target_height: earlier, deadline } if height < earlier => {
                if env.is_due(deadline) { download } else { self.state }
            }
            State::Current | State::Waiting { .. } => waiting,
            State::Downloading { final_height, .. } if height < final_height => self.state,
            State::Downloading { started_at, .. } => {
                start_recovery(LIVE_PATH_TIMEOUT + (2 * (now - started_at)).clamp(delay, max_delay))
            }
            State::Recovering { deadline, .. } if !env.is_due(deadline) => self.state,
            State::Recovering { missing_count: earlier, timeout, .. }
                if missing_count < earlier =>
            {
                start_recovery(timeout)
            }
            State::Recovering { target_height: earlier, .. } if earlier <= height => waiting,
            State::Recovering { .. } => download,
        };
        if let State::Waiting { deadline, .. } | State::Recovering { deadline, .. } = self.state {
            env.is_due(deadline);
        }
    }

    /// Returns the height at which the running download ends.
    pub fn get_download_height(&self) -> Option<Height> {
        match self.state {
            State::Downloading { final_height, .. } => Some(final_height),
            _ => None,
        }
    }

    /// Returns whether the batches of all blocks that commit from now on are sent to this validator.
    pub fn is_complete(&self, env: &Environment) -> bool {
        self.incomplete_until <= env.get_time()
    }

    pub fn is_congested(&self, env: &Environment) -> bool {
        env.get_time() < self.congested_until
    }

    pub fn is_recovering(&self) -> bool {
        matches!(self.state, State::Recovering { .. })
    }
}

/// Returns the time for a message to the peers, the commit that follows, and their reports of that.
fn compute_exchange_duration(env: &Environment) -> Duration {
    3 * env.timing.quorum_round_trip + 2 * env.get_processing_margin()
}
