//! D5: decides when to download committed blocks. The target comes from a certificate, or while the
//! validator is far behind, from the heights of f + 1 peers.

use std::time::Duration;

use kiravale_types::{Header, Height, ValidatorIndex, ValidatorSet};

use super::block_tree::MAX_DEPTH;
use super::lag::{LagTrend, compute_stage, get_confirmed_height, is_quorum_committing};
use super::live_path::LivePath;
use super::shedding::should_shed;
use crate::Action;
use crate::dissemination::Environment;
use crate::dissemination::peers::SyncStage;
use crate::policy::{CATCH_UP_INTERVAL, LATE_SOURCE_AGE, SUBSCRIBED_BLOCK_COUNT};

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The highest height that a verified certificate proves.
    target_height: Height,
    /// The height at the last request, and when to repeat that unless the height rises first.
    last_request: (Height, Duration),
    is_active: bool,
    /// The validators whose heartbeat has ever arrived, and this one.
    heard_count: usize,
    lag_trend: LagTrend,
    /// C7.
    is_shedding: bool,
    live_path: LivePath,
}

impl CatchUp {
    pub fn get_target_height(&self) -> Height {
        self.target_height
    }

    pub fn raise_target(&mut self, height: Height) {
        self.target_height = self.target_height.max(height);
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// `holder_threshold` is `None` for the sequencer and before protocol 6, which need this validator's data.
    pub fn update_shedding(&mut self, env: &mut Environment, holder_threshold: Option<usize>) {
        self.is_shedding =
            holder_threshold.is_some_and(|it| should_shed(env, self.is_shedding, it));
        if self.is_shedding {
            // Lost time shows only in late polls, and no batch sets a timer now.
            env.is_due(env.get_time() + env.config.get_min_pacing_interval() / 2);
        }
    }

    /// Returns whether the stage has changed. `head` is the committed header.
    pub fn update_stage(&mut self, env: &mut Environment, head: &Header, is_voting: bool) -> bool {
        let stage = match compute_stage(env, head, is_voting, &mut self.lag_trend) {
            _ if self.is_shedding => SyncStage::Downloading,
            // The lag is highest at the end of a download, and the stored batches now close it.
            SyncStage::Downloading if self.live_path.is_recovering() => SyncStage::Subscribed,
            stage => stage,
        };
        let has_changed = stage != env.peers.get_stage(env.config.own_index);
        if has_changed {
            env.peers.set_own_stage(stage);
            env.count_branch(match stage {
                SyncStage::Live => "sync_stage_live",
                SyncStage::Subscribed => "sync_stage_subscribed",
                SyncStage::Downloading => "sync_stage_downloading",
            });
        }
        has_changed
    }

    pub fn poll(&mut self, env: &mut Environment, height: Height, is_voting: bool) {
        let validators = env.get_committee().iter_validators();
        let heard_count = validators
            .filter(|&it| it == env.config.own_index || env.peers.get_heartbeat(it).is_some())
            .count();
        if std::mem::replace(&mut self.heard_count, heard_count) < heard_count {
            env.fetcher.restart_pause(env.get_time());
            self.live_path.record_subscription(env);
        }
        if self.last_request.0 != height {
            self.last_request = (height, Duration::ZERO);
            env.fetcher.restart_pause(env.get_time());
        }
        let is_behind = env.peers.is_behind(env.config.own_index);
        let confirmed_height = is_behind.then(|| get_confirmed_height(env));
        let target_height = self.target_height.max(confirmed_height.unwrap_or_default());
        self.live_path.update_state(env, (height, target_height), is_voting);
        let download_height = self.live_path.get_download_height();
        let is_far_behind = env.peers.is_far_behind(env.config.own_index);
        self.is_active = is_far_behind || download_height.is_some_and(|it| height < it);
        // After a start, or over that many blocks, the download is certain before the live path's timeout.
        let missing_count = target_height.0.saturating_sub(height.0);
        let is_off_live_path = (!is_voting && !self.live_path.is_complete(env))
            || (missing_count > SUBSCRIBED_BLOCK_COUNT && !self.live_path.is_recovering());
        let is_download_needed = download_height.is_some() || is_off_live_path;
        let is_ahead = |&peer: &ValidatorIndex| {
            is_download_needed && env.peers.get_heartbeat(peer).is_some_and(|it| it.height > height)
        };
        // A download can fill the link, so that its sources seem silent.
        let peers_ahead: ValidatorSet =
            env.get_committee().iter_validators().filter(is_ahead).collect();
        let has_honest_source = peers_ahead.len() >= env.get_committee().get_weak_quorum();
        // After a start on a slow link the first heartbeats take seconds. No commit needs the
        // fetches of a validator that has not heard from a quorum.
        let is_connecting = is_download_needed
            && missing_count > 0
            && heard_count < env.get_committee().get_quorum();
        // After a failure, the quorum may need every validator that is not behind, whatever f peers report.
        let is_congested = self.live_path.is_congested(env) && !env.fetcher.selector.is_urgent;
        let is_bypassed =
            self.is_shedding || ((is_behind || is_congested) && is_quorum_committing(env));
        env.fetcher.window.is_bypassed = is_bypassed;
        env.fetcher.selector.is_urgent &= !is_bypassed;
        env.fetcher.set_downloading(has_honest_source || is_connecting, env.get_time());
        env.fetcher.are_blocks_paused = is_far_behind || missing_count > MAX_DEPTH;
        if self.is_active && env.is_interval_due(&mut self.last_request.1, CATCH_UP_INTERVAL) {
            let mut sources =
                env.peers.sort_by_distance(peers_ahead.intersection(env.peers.get_alive()));
            // The owner of a busy lane has no uplink to spare.
            let is_spare = |&peer: &ValidatorIndex| !env.grants.is_lane_busy(peer);
            if sources.iter().copied().filter(is_spare).count() >= env.get_committee().get_quorum()
            {
                sources.retain(is_spare);
            }
            // A source that hangs stays alive for longer than the download waits before it asks the next.
            let is_recent = |&peer: &ValidatorIndex| {
                env.get_time() < env.peers.get_heard_at(peer) + LATE_SOURCE_AGE
            };
            if sources.iter().copied().filter(is_recent).count()
                >= env.get_committee().get_weak_quorum()
            {
                sources.retain(is_recent);
            }
            if !sources.is_empty() {
                env.count_branch("catch_up_requested");
                env.push_action(Action::CatchUp {
                    target_height: download_height.unwrap_or(target_height),
                    is_target_final: self.live_path.is_complete(env),
                    sources,
                });
            }
        }
    }
}
