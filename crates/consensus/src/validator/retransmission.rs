//! Heartbeats, and the resending that makes up for lost messages (D1).

use std::time::Duration;

use kiravale_types::{Committee, Epoch, Height, ValidatorIndex, View, VoteKind};

use super::Validator;
use crate::instance::Context;
use crate::{Heartbeat, Message, Recipient};

/// How long a validator, or a peer behind it, makes no progress before messages are resent. The
/// quorum round trip is added.
const RESEND_TIMEOUT: Duration = Duration::from_millis(400);
/// Older nullifications are not resent. A peer that lacks them fetches them (B1).
const RESENT_TERM_COUNT: u64 = 16;

pub(super) struct Retransmission {
    heartbeat_at: Duration,
    /// The last epoch and view, and when they were entered.
    position: ((Epoch, View), Duration),
    /// The epoch, view and height at which pending work is waiting, and when to resend.
    stall: Option<((Epoch, View, Height), Duration)>,
    /// Per peer, the earliest time to answer a heartbeat that shows it behind.
    assist_at: Vec<Duration>,
}

impl Retransmission {
    pub fn new(committee: &Committee) -> Self {
        Self {
            heartbeat_at: Duration::ZERO,
            position: Default::default(),
            stall: None,
            assist_at: vec![Duration::ZERO; committee.get_size()],
        }
    }

    pub fn send_heartbeats_now(&mut self) {
        self.heartbeat_at = Duration::ZERO;
    }
}

impl Validator {
    pub(super) fn poll_retransmission(&mut self) {
        let Context { env, chain, switch_policy, .. } = &mut self.context;
        let state = &mut self.retransmission;
        let (now, summary) = (env.get_time(), self.instance.get_summary());
        if state.position.0 != (summary.epoch, summary.view) {
            state.position = ((summary.epoch, summary.view), now);
        }

        let progress = (summary.epoch, summary.view, chain.get_height());
        let next_resend = (progress, now + RESEND_TIMEOUT + 2 * env.peers.get_quorum_round_trip());
        let stall =
            state.stall.filter(|&(stalled_at, _)| stalled_at == progress).unwrap_or(next_resend);
        let is_resend_due = self.instance.is_work_pending() && env.is_due(stall.1);
        state.stall = self.instance.is_work_pending().then_some(if is_resend_due {
            next_resend
        } else {
            stall
        });

        if env.is_interval_due(&mut state.heartbeat_at, env.config.parameters.heartbeat_interval) {
            env.peers.refresh_timing();
            switch_policy.observation.sample_peers(env);
            env.get_committee().iter_validators().for_each(|peer| self.send_heartbeat(peer));
        }
        if is_resend_due {
            self.context.env.count_branch("resent_on_timeout");
            self.resend_instance_messages(Recipient::All);
        }
    }

    pub(super) fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        let Context { env, lanes, .. } = &mut self.context;
        self.recovery.send_query(env, peer);
        lanes.announce_held(env, Recipient::One(peer), Duration::ZERO);
        self.send_heartbeat(peer);
        self.resend_instance_messages(Recipient::One(peer));
    }

    /// Sends a peer that is behind the certificates that let it follow.
    pub(super) fn handle_heartbeat(&mut self, from: ValidatorIndex, heartbeat: Heartbeat) {
        let Context { env, chain, .. } = &mut self.context;
        let now = env.get_time();
        let lag = chain.compute_lag(heartbeat.height, now);
        let suspended_us = env.get_suspended_duration().as_micros() as u64;
        let echo_us = heartbeat.echo_us.and_then(|echo_us| echo_us.checked_sub(suspended_us));
        env.peers.record_heartbeat(from, Heartbeat { echo_us, ..heartbeat }, lag, now);

        let timeout = RESEND_TIMEOUT + env.peers.get_quorum_round_trip();
        let ((epoch, view), entered_at) = self.retransmission.position;
        // While views advance, their certificates are broadcast anyway.
        let is_instance_behind = heartbeat.epoch < epoch
            || (heartbeat.epoch == epoch && heartbeat.view < view && entered_at + timeout < now);
        let assist_at = &mut self.retransmission.assist_at[from.as_usize()];
        if now < *assist_at || (lag <= timeout && !is_instance_behind) {
            return;
        }
        *assist_at = now + RESEND_TIMEOUT;
        if let Some(head) = chain.get_head().filter(|head| head.header.height > heartbeat.height) {
            env.send(Recipient::One(from), Message::Head(head.clone()));
        }
        if is_instance_behind {
            self.resend_instance_messages(Recipient::One(from));
        }
    }

    pub(super) fn resend_instance_messages(&mut self, recipient: Recipient) {
        let mut retained = self.instance.get_retained_messages(&self.context);
        let terms = self.context.env.config.parameters.term_length;
        let first_term =
            terms.get_term(self.instance.get_summary().view).saturating_sub(RESENT_TERM_COUNT);
        retained.retain(|message| {
            !matches!(message, Message::Certificate(votes)
                if votes.body.kind == VoteKind::Nullify && terms.get_term(View(votes.body.round)) < first_term)
        });
        let Context { env, voter, .. } = &mut self.context;
        let epoch = Some(self.instance.get_summary().epoch);
        let votes = voter.iter_resendable().map(Message::from);
        for message in retained.into_iter().chain(votes.filter(|vote| vote.get_epoch() == epoch)) {
            env.send(recipient, message);
        }
    }

    fn send_heartbeat(&mut self, peer: ValidatorIndex) {
        let Context { env, chain, voter, .. } = &mut self.context;
        let summary = self.instance.get_summary();
        let heartbeat = Heartbeat {
            epoch: summary.epoch,
            view: summary.view,
            height: chain.get_height(),
            is_voting: voter.is_enabled(),
            is_busy: self.own_lane.is_busy(env),
            verifier_round_trip_us: env.peers.get_verifier_round_trip_us(env.config.own_index),
            quorum_round_trip_us: env.peers.get_quorum_round_trip().as_micros() as u32,
            wall_clock: env.now.wall,
            // Peers add the time for which they held it, which a pause here does not shorten.
            sent_at_us: (env.get_time() + env.get_suspended_duration()).as_micros() as u64,
            echo_us: env.peers.get_echo_us(peer, env.get_time()),
        };
        env.send(Recipient::One(peer), Message::Heartbeat(heartbeat));
    }
}
