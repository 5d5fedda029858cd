//! Heartbeats, and the updates of timing and flow control that precede each.

use std::time::Duration;

use kiravale_types::{Mode, ValidatorIndex, VoteKind};

use super::Validator;
use crate::dissemination::flow::Slack;
use crate::instance::Context;
use crate::policy::{
    BUSY_BYTES_PER_S, PROCESSING_MARGIN, QUIET_BYTES_PER_S, ROUND_TRIP_REPORT_INTERVAL,
};
use crate::{FlowReport, Heartbeat, Message, Phase, Recipient, Record, StateRecord};

#[derive(Default)]
pub(super) struct HeartbeatTimers {
    heartbeat_at: Duration,
    round_trips_at: Duration,
    /// [`Heartbeat::is_download_only`] of the last heartbeat to all peers.
    was_download_only: bool,
    /// The sequencer, while the links to all other peers are quiet (F8).
    sole_frequent_peer: Option<ValidatorIndex>,
}

impl HeartbeatTimers {
    fn is_link_quiet(&self, peer: ValidatorIndex) -> bool {
        self.sole_frequent_peer.is_some_and(|sequencer| peer != sequencer)
    }

    pub fn send_heartbeats_now(&mut self) {
        self.heartbeat_at = Duration::ZERO;
    }

    /// Includes the links of downloads, which otherwise carry one heartbeat per report of round trips.
    pub fn send_reports_now(&mut self) {
        (self.heartbeat_at, self.round_trips_at) = Default::default();
    }
}

impl Validator {
    /// Under load, a heartbeat that is nearly due leaves at once if `is_voting`, and shares the vote's packets.
    pub(super) fn poll_heartbeats(&mut self, is_voting: bool) {
        let Context { env, lanes, chain, switch_policy, voter, .. } = &mut self.context;
        let is_download_only = env.fetcher.selector.is_downloading
            && (!voter.is_enabled() || env.peers.is_far_behind(env.config.own_index));
        if is_download_only || self.heartbeat_timers.was_download_only {
            env.peers.set_download_only(env.get_time());
        }
        // Peers learn of a burst at once, so that they stop choosing this validator as a relay.
        let is_burst = self.uplink.own_lane.declared_demand
            > BUSY_BYTES_PER_S.max(self.uplink.own_demand.saturating_mul(2));
        let is_urgent = is_burst || self.heartbeat_timers.heartbeat_at.is_zero();
        let is_shared = is_voting && env.grants.get_total_rate() > BUSY_BYTES_PER_S;
        let lead_time = env.config.parameters.min_pacing_interval * u32::from(is_shared);
        if !is_urgent && !env.is_due(self.heartbeat_timers.heartbeat_at.saturating_sub(lead_time)) {
            return;
        }
        env.timing.update_times(&env.config, &env.peers, &env.backlog, &env.grants, env.get_time());
        self.uplink.update_rates(env);
        let is_busy = env.grants.get_total_rate() > BUSY_BYTES_PER_S;
        env.backlog.is_vote_expected = self.instance.is_commit_expected();
        let is_sync_permitted = env.backlog.is_optional_sync_permitted(env.get_time());
        // A saturated disk slows the votes, and without their syncs its backlog would not be measured.
        if is_busy && is_sync_permitted {
            env.request_sync();
        }
        // B7. The empty record gives the sync something to write.
        if is_sync_permitted && env.backlog.is_sync_duration_stale(env.get_time()) {
            let (votes, log_identities) = Default::default();
            env.log(Record::State(StateRecord::Witnessed { votes, log_identities }));
            env.request_sync();
        }
        let interval = env.config.parameters.heartbeat_interval / if is_busy { 2 } else { 1 };
        self.heartbeat_timers.heartbeat_at = env.get_time() + interval + lead_time / 2;
        env.is_due(self.heartbeat_timers.heartbeat_at);
        // O4: only a block's collectors receive its votes.
        if let Some(head) = chain.get_head()
            && head.votes.body.kind != VoteKind::Finalize
            && head.header.epoch >= env.get_committee().get_first_epoch()
        {
            head.votes.iter_signers().for_each(|it| env.peers.record_vote(it, head.header.height));
        }
        let is_active = |&peer: &ValidatorIndex| {
            let lag = chain.compute_lag(env.peers.get_voted_height(peer), env.get_time());
            peer == env.config.own_index || lag <= env.timing.quorum_round_trip + PROCESSING_MARGIN
        };
        let active_voters = env.get_committee().iter_validators().filter(is_active).collect();
        lanes.set_active_voters(env, active_voters);
        lanes.update_verification_role(env);
        switch_policy.observation.sample_peers(env);
        let is_report_due = self.heartbeat_timers.round_trips_at <= env.get_time();
        let leader = self.instance.get_summary().leader;
        if is_report_due || leader != env.slack.leader {
            env.slack = Slack::new(&env.config, &env.peers, leader);
        }
        if is_report_due {
            self.heartbeat_timers.round_trips_at = env.get_time() + ROUND_TRIP_REPORT_INTERVAL;
            env.send(Recipient::All, Message::RoundTrips(env.peers.list_round_trips_ms()));
        }
        let was_download_only =
            std::mem::replace(&mut self.heartbeat_timers.was_download_only, is_download_only);
        let is_quiet = env.peers.are_quiet_links_permitted()
            && self.instance.get_summary().mode != Mode::Bft
            && leader != env.config.own_index
            && env.peers.get_healthy().len() == env.get_committee().get_size()
            && env.grants.get_total_rate().max(self.uplink.own_demand) < QUIET_BYTES_PER_S
            && !(is_urgent || env.grants.is_overloaded);
        // A pause follows only a heartbeat that has announced it.
        let was_quiet = self.heartbeat_timers.sole_frequent_peer == Some(leader);
        self.heartbeat_timers.sole_frequent_peer = is_quiet.then_some(leader);
        for peer in env.get_committee().iter_validators() {
            let is_download_link = (is_download_only && was_download_only)
                || self.context.env.peers.is_download_only(peer);
            let is_paused = was_quiet && self.heartbeat_timers.is_link_quiet(peer);
            if is_report_due || !(is_download_link || is_paused) {
                self.send_heartbeat(peer);
            }
        }
    }

    pub(super) fn handle_heartbeat(&mut self, from: ValidatorIndex, mut heartbeat: Heartbeat) {
        let Context { env, lanes, chain, .. } = &mut self.context;
        // The peer has stopped verifying, and got no statements about the batches that it skipped.
        let lacks_statements = heartbeat.flow.needs_statements
            && env.peers.get_flow_report(from).is_some_and(|report| !report.needs_statements);
        let has_subscribed = env.peers.is_far_behind(from) && heartbeat.flow.is_subscribed;
        let lag = chain.compute_lag(heartbeat.height, env.get_time());
        let suspended_us = env.get_suspended_duration().as_micros() as u64;
        heartbeat.echo_us = heartbeat.echo_us.and_then(|echo_us| echo_us.checked_sub(suspended_us));
        env.peers.record_heartbeat(from, heartbeat, lag, env.get_time());
        if lacks_statements || has_subscribed {
            lanes.reannounce_held(env, from);
        }
        self.uplink.own_lane.send_window.handle_acknowledgement(env, from, &heartbeat.flow);
        self.uplink.broadcast.handle_heartbeat(env, from, &heartbeat);
        self.assist_lagging_peer(from, &heartbeat);
    }

    pub(super) fn send_heartbeat(&mut self, peer: ValidatorIndex) {
        let Context { env, lanes, chain, switch_policy, .. } = &mut self.context;
        let summary = self.instance.get_summary();
        let saturate_rate = |rate: u64| rate.try_into().unwrap_or(u32::MAX);
        let receiver_height = env.peers.get_heartbeat(peer).map(|heartbeat| heartbeat.height);
        let receiver_lag = receiver_height.map(|height| chain.compute_lag(height, env.get_time()));
        let relay_delay = env.get_congestion()
            + env.backlog.reported.uplink.max(self.uplink.forwarding.get_delay(env));
        let processed_until =
            env.get_time().saturating_sub(env.backlog.get_backlog(env.get_time()));
        let (received_slot, unprocessed_count) =
            lanes.find_received_slot(chain.get_committed(), peer, processed_until);
        let flow = FlowReport {
            demand_bytes_s: saturate_rate(self.uplink.own_demand),
            grant_bytes_s: saturate_rate(env.grants.own_grant),
            relay_quota_bytes_s: saturate_rate(self.uplink.forwarding.get_quota(peer)),
            relay_delay_ms: relay_delay.as_millis().try_into().unwrap_or(u16::MAX),
            refused_lanes: self.uplink.forwarding.list_refused_lanes(env),
            fetched_lanes: lanes.list_fetched_lanes(env),
            received_slot,
            unprocessed_count,
            is_lane_dominant: env.grants.is_own_lane_dominant,
            needs_statements: lanes.needs_statements(env),
            is_subscribed: !env.peers.is_far_behind(env.config.own_index),
            is_downloading: env.fetcher.selector.is_downloading,
        };
        let saturate_ms = |duration: Duration| duration.as_millis().try_into().unwrap_or(u32::MAX);
        let heartbeat = Heartbeat {
            epoch: summary.epoch,
            view: summary.view,
            height: chain.get_height(),
            head_timestamp: chain.get_committed().header.timestamp,
            receiver_lag_ms: saturate_ms(receiver_lag.unwrap_or_default()),
            is_behind: env.peers.is_behind(env.config.own_index),
            is_voting: self.recovery.get_phase() == Phase::Voting,
            can_seal: switch_policy.can_seal,
            needs_all_votes: env.get_time() < env.timing.needs_all_votes_until,
            is_link_quiet: self.heartbeat_timers.is_link_quiet(peer),
            is_stopping: env.peers.is_stopping(env.config.own_index),
            flow,
            verifier_round_trip_us: env.timing.verifier_round_trip.as_micros() as u32,
            quorum_round_trip_us: env.timing.quorum_round_trip.as_micros() as u32,
            sync_duration_ms: saturate_ms(env.backlog.get_sync_duration(env.get_time())),
            build_duration_ms: saturate_ms(env.backlog.get_build_duration(env.get_time())),
            pacing_interval_ms: env.timing.pacing_interval.as_millis() as u8,
            lost_percent: env.get_lost_percent(),
            wall_clock: env.now.wall,
            // Peers add the time for which they held it, which a pause here does not shorten.
            sent_at_us: (env.get_time() + env.get_suspended_duration()).as_micros() as u64,
            echo_us: env.peers.get_echo_us(peer, env.get_time()),
        };
        env.send(Recipient::One(peer), Message::Heartbeat(heartbeat));
    }
}
