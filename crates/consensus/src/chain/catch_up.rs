//! D5: decides when to download committed blocks. The target comes from a certificate, or while the
//! validator is far behind, from the heights of f + 1 peers.

use std::time::Duration;

use kiravale_types::{Header, Height, ValidatorIndex, ValidatorSet};

use super::block_tree::MAX_DEPTH;
use super::lag::{compute_stage, get_confirmed_height};
use crate::Action;
use crate::dissemination::Environment;
use crate::dissemination::peers::SyncStage;
use crate::policy::{
    CATCH_UP_INTERVAL, DOWNLOAD_CONTINUATION, LATE_SOURCE_AGE, LIVE_PATH_TIMEOUT,
    SUBSCRIBED_BLOCK_COUNT,
};

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The highest height that a verified certificate proves.
    target_height: Height,
    /// An earlier target, and when to download if it has not been reached.
    deadline: Option<(Height, Duration)>,
    /// The height at the last request, and when to repeat that unless the height rises first.
    last_request: (Height, Duration),
    is_active: bool,
    /// Until then a download ends only at the peers' heights, and not at its target.
    continues_until: Duration,
    /// The validators whose heartbeat has ever arrived, and this one.
    heard_count: usize,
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

    /// Returns whether the stage has changed. `head` is the committed header.
    pub fn update_stage(&mut self, env: &mut Environment, head: &Header, is_voting: bool) -> bool {
        let stage = compute_stage(env, head, is_voting);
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
        if self.deadline.is_none_or(|(earlier_target, _)| earlier_target <= height) {
            // Before it votes, a validator fetches no batch of a gap, so the live path cannot close that.
            let timeout = LIVE_PATH_TIMEOUT * u32::from(is_voting);
            let deadline = (self.target_height, env.get_time() + timeout);
            self.deadline = (height < self.target_height).then_some(deadline);
        }
        let is_far_behind = env.peers.is_far_behind(env.config.own_index);
        let confirmed_height = is_far_behind.then(|| get_confirmed_height(env));
        let target_height = self.target_height.max(confirmed_height.unwrap_or_default());
        self.is_active =
            is_far_behind || self.deadline.is_some_and(|(_, deadline)| env.is_due(deadline));
        if self.last_request.0 != height {
            self.last_request = (height, Duration::ZERO);
            env.fetcher.restart_pause(env.get_time());
        }
        // After a start, or over that many blocks, the download is certain before `LIVE_PATH_TIMEOUT` ends.
        let missing_count = target_height.0.saturating_sub(height.0);
        let is_off_live_path =
            is_far_behind || !is_voting || missing_count > SUBSCRIBED_BLOCK_COUNT;
        if is_off_live_path && missing_count > 0 {
            self.continues_until = env.get_time() + DOWNLOAD_CONTINUATION;
        }
        // Fetches between two targets would fill a slow link, and so keep this validator behind.
        let is_continued =
            env.fetcher.selector.is_downloading && env.get_time() < self.continues_until;
        let is_download_needed = self.is_active || is_off_live_path || is_continued;
        let is_ahead = |&peer: &ValidatorIndex| {
            is_download_needed && env.peers.get_heartbeat(peer).is_some_and(|it| it.height > height)
        };
        // A download can fill the link, so that its sources seem silent.
        let peers_ahead: ValidatorSet =
            env.get_committee().iter_validators().filter(is_ahead).collect();
        let has_honest_source = peers_ahead.len() >= env.get_committee().get_weak_quorum();
        // After a start on a slow link the first heartbeats take seconds. No commit needs the
        // fetches of a validator that has not heard from a quorum.
        let validators = env.get_committee().iter_validators();
        let heard_count = validators
            .filter(|&it| it == env.config.own_index || env.peers.get_heartbeat(it).is_some())
            .count();
        let is_connecting = is_download_needed
            && missing_count > 0
            && heard_count < env.get_committee().get_quorum();
        if std::mem::replace(&mut self.heard_count, heard_count) < heard_count {
            env.fetcher.restart_pause(env.get_time());
        }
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
                env.push_action(Action::CatchUp { target_height, sources });
            }
        }
    }
}
