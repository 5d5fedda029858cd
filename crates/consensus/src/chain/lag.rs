//! D5: measures how far this validator is behind, and derives its [`SyncStage`].

use std::cmp::Reverse;
use std::time::Duration;

use kiravale_types::{Header, Height};

use crate::Heartbeat;
use crate::dissemination::Environment;
use crate::dissemination::peers::SyncStage;
use crate::dissemination::peers::select_lowest;
use crate::policy::{
    LIVE_PATH_TIMEOUT, STEADY_LAG_DURATION, SUBSCRIBED_BLOCK_COUNT, UNSUBSCRIBE_LAG_FACTOR,
};

/// The lag of a download when it last fell by a tenth, and the time of that.
#[derive(Default)]
pub(super) struct LagTrend(Option<(Duration, Duration)>);

impl LagTrend {
    /// Returns whether the lag has stopped falling.
    fn add_sample(&mut self, stage: SyncStage, lag: Duration, now: Duration) -> bool {
        self.0.take_if(|(lowest, _)| stage != SyncStage::Downloading || lag < *lowest * 9 / 10);
        stage == SyncStage::Downloading
            && self.0.get_or_insert((lag, now)).1 + STEADY_LAG_DURATION <= now
    }
}

/// Returns the stage that follows the current one. `head` is the committed header.
pub(super) fn compute_stage(
    env: &Environment,
    head: &Header,
    is_voting: bool,
    trend: &mut LagTrend,
) -> SyncStage {
    let (stage, lag) = (env.peers.get_stage(env.config.own_index), measure_lag(env, head));
    let is_lag_steady = trend.add_sample(stage, lag, env.get_time());
    let stall_timeout = env.config.parameters.stall_timeout;
    let max_live_lag = stall_timeout / if stage == SyncStage::Live && is_voting { 1 } else { 2 };
    // An import lowers the lag only for a moment, unless the live path continues from it.
    let is_download_pending =
        stage != SyncStage::Live && lag > LIVE_PATH_TIMEOUT && env.fetcher.selector.is_downloading;
    if lag <= max_live_lag + env.timing.get_excess_round_trip() && !is_download_pending {
        return SyncStage::Live;
    }
    // A download ends two round trips behind its source. Live traffic then slows its last part, and
    // to unsubscribe again would waste the stored batches. Busy sources can keep it further behind.
    let max_subscribed_lag = (stall_timeout + 2 * env.timing.quorum_round_trip)
        * match stage {
            SyncStage::Downloading if !is_lag_steady => 1,
            SyncStage::Downloading | SyncStage::Live => UNSUBSCRIBE_LAG_FACTOR,
            SyncStage::Subscribed => 2 * UNSUBSCRIBE_LAG_FACTOR,
        };
    let is_gap_short = get_confirmed_height(env).0 <= head.height.0 + SUBSCRIBED_BLOCK_COUNT;
    if lag <= max_subscribed_lag || (is_gap_short && !is_quorum_committing(env)) {
        SyncStage::Subscribed
    } else {
        SyncStage::Downloading
    }
}

/// Returns a height that an honest peer has committed.
pub(super) fn get_confirmed_height(env: &Environment) -> Height {
    select_confirmed(env, |heartbeat| heartbeat.height)
}

/// A peer's report is a round trip old, and the span of the missing blocks includes idle time, so each
/// is only an upper bound.
fn measure_lag(env: &Environment, head: &Header) -> Duration {
    select_confirmed(env, |heartbeat| {
        let missing_count = heartbeat.height.0.saturating_sub(head.height.0);
        // Ledger time stops while it is ahead of the clocks (R5).
        let min_span = (env.config.parameters.min_pacing_interval / 2)
            .saturating_mul(missing_count.try_into().unwrap_or(u32::MAX));
        let span = heartbeat.head_timestamp.duration_since(head.timestamp).max(min_span);
        span.min(Duration::from_millis(heartbeat.receiver_lag_ms.into()))
    })
}

/// Returns the (f + 1)-th highest value of the peers, which is at most that of an honest one.
fn select_confirmed<T: Ord + Copy + Default>(
    env: &Environment,
    get_value: impl Fn(&Heartbeat) -> T,
) -> T {
    let peers = env.get_committee().iter_validators();
    let values = peers.filter_map(|peer| env.peers.get_heartbeat(peer)).map(get_value).map(Reverse);
    select_lowest(values, env.get_committee().get_weak_quorum()).unwrap_or_default().0
}

/// Returns whether the ledger commits without this validator: q peers vote, and an honest one has committed
/// recently. Under load, the oldest head of q peers is often older than the stall timeout.
pub(super) fn is_quorum_committing(env: &Environment) -> bool {
    let heartbeats = env.peers.get_alive().iter().filter_map(|peer| env.peers.get_heartbeat(peer));
    let voters = Vec::from_iter(heartbeats.filter(|it| it.is_voting));
    let max_age = env.config.parameters.stall_timeout + env.timing.get_excess_round_trip();
    let recent =
        voters.iter().filter(|it| it.wall_clock.duration_since(it.head_timestamp) <= max_age);
    voters.len() >= env.get_committee().get_quorum()
        && recent.count() >= env.get_committee().get_weak_quorum()
}
