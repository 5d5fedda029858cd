//! The resending that makes up for lost messages (D1).

use std::collections::BTreeSet;
use std::time::Duration;

use kiravale_types::{
    Committee, Epoch, Height, TokenBucket, ValidatorIndex, ValidatorSet, View, VoteKind,
};

use super::Validator;
use crate::dissemination::Environment;
use crate::dissemination::peers::SyncStage;
use crate::instance::{Context, InstanceSummary};
use crate::policy::{
    CONTROL_BURST, MAX_ASSIST_INTERVAL, MAX_DOWNLOAD_ASSIST_INTERVAL, RESEND_TIMEOUT,
};
use crate::{Heartbeat, Message, Recipient};

/// Older nullifications are not resent. A peer that lacks them fetches them (B1).
const RESENT_TERM_COUNT: u64 = 16;

pub(super) struct Retransmission {
    /// The last epoch and view, and when they were entered.
    position: ((Epoch, View), Duration),
    /// The epoch, view and height at which pending work is waiting, and when to resend.
    stall: Option<((Epoch, View, Height), Duration)>,
    /// By peer.
    assistance: Vec<Assistance>,
    /// The peers that have connected, and get the instance's messages once they can use them.
    deferred_peers: ValidatorSet,
    /// The bytes that may be resent to all peers.
    broadcast_budget: TokenBucket,
    /// By peer, the same for that peer alone.
    peer_budgets: Vec<TokenBucket>,
}

/// Why messages are resent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ResendCause {
    /// The recipient did not get them, or could not use them.
    Loss,
    /// It has probably got them, or they are still on their way.
    Timeout,
}

/// The last answer to a heartbeat that showed its sender behind.
#[derive(Default, Clone, Copy)]
struct Assistance {
    sent_at: Duration,
    /// The committed height at that time.
    height: Height,
    /// The time until the next answer, unless the peer reaches `height`.
    interval: Duration,
}

impl Retransmission {
    pub fn new(committee: &Committee) -> Self {
        Self {
            position: Default::default(),
            stall: None,
            assistance: vec![Assistance::default(); committee.get_size()],
            deferred_peers: ValidatorSet::default(),
            broadcast_budget: TokenBucket::new(0, CONTROL_BURST),
            peer_budgets: vec![TokenBucket::new(0, CONTROL_BURST); committee.get_size()],
        }
    }

    /// Limits `messages` to the budget of `recipient`. Their number grows with a stall, and their length
    /// with the validator count. Plain votes always stay. The last certificate of each kind, proposals and
    /// histories stay together, and earlier certificates get what is left. A peer fetches any that it needs.
    fn limit_messages(
        &mut self,
        env: &Environment,
        (recipient, cause): (Recipient, ResendCause),
        messages: &mut Vec<Message>,
    ) {
        let budget = match recipient {
            Recipient::All => &mut self.broadcast_budget,
            Recipient::One(peer) => &mut self.peer_budgets[peer.as_usize()],
        };
        let now = env.get_time();
        budget.set_rate(env.compute_control_rate(), now);
        let (is_ready, mut kinds) = (budget.get_ready_time() <= now, BTreeSet::new());
        messages.reverse();
        messages.retain(|message| match message {
            Message::Vote(_) | Message::Attestation(_) => true,
            _ if message.get_certified_vote().is_some_and(|vote| !kinds.insert(vote.kind)) => {
                budget.try_take_tokens(message.compute_size(), now)
            }
            _ if cause == ResendCause::Loss => true,
            _ => {
                budget.take_tokens(message.compute_size() * usize::from(is_ready), now);
                is_ready
            }
        });
        messages.reverse();
    }
}

impl Validator {
    pub(super) fn poll_retransmission(&mut self) {
        let Context { env, chain, .. } = &mut self.context;
        let state = &mut self.retransmission;
        let (now, summary) = (env.get_time(), self.instance.get_summary());
        if state.position.0 != (summary.epoch, summary.view) {
            state.position = ((summary.epoch, summary.view), now);
        }

        let progress = (summary.epoch, summary.view, chain.get_height());
        let next_resend = (progress, now + RESEND_TIMEOUT + 2 * env.timing.quorum_round_trip);
        // The round trip may have fallen since the stall began.
        let stall = state
            .stall
            .filter(|&(stalled_at, _)| stalled_at == progress)
            .map_or(next_resend, |stall| stall.min(next_resend));
        let is_resend_due = self.instance.is_work_pending() && env.is_due(stall.1);
        state.stall = self.instance.is_work_pending().then_some(if is_resend_due {
            next_resend
        } else {
            stall
        });

        if is_resend_due && !env.peers.is_far_behind(env.config.own_index) {
            self.context.env.count_branch("resent_on_timeout");
            self.resend_messages(Recipient::All, ResendCause::Timeout);
        }
    }

    pub(super) fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        // A download that fills the link makes connections fail, so it keeps its interval and gets only
        // the head, which may have been lost.
        match self.context.env.peers.get_heartbeat(peer).filter(|it| it.flow.is_downloading) {
            Some(heartbeat) => self.send_head_above(peer, heartbeat.height),
            None => self.retransmission.assistance[peer.as_usize()] = Assistance::default(),
        }
        let Context { env, lanes, .. } = &mut self.context;
        self.recovery.send_query(env, peer);
        lanes.reannounce_held(env, peer);
        self.uplink.resend_to_needed_peer(env, lanes, peer);
        // All validators send these for each connection, which would fill a slow link for seconds.
        let epoch = self.instance.get_summary().epoch;
        let heartbeat = env.peers.get_heartbeat(peer);
        let is_deferred = heartbeat.is_some_and(|it| it.epoch < epoch || it.is_download_only());
        self.send_heartbeat(peer);
        if is_deferred {
            self.retransmission.deferred_peers.insert(peer);
        } else {
            self.resend_instance_messages(Recipient::One(peer));
        }
    }

    /// Sends a peer that is behind the certificates that let it follow.
    pub(super) fn assist_lagging_peer(&mut self, from: ValidatorIndex, heartbeat: &Heartbeat) {
        if heartbeat.get_stage() == SyncStage::Downloading {
            self.retransmission.deferred_peers.insert(from);
        }
        let is_deferral_over =
            self.retransmission.deferred_peers.contains(from) && !heartbeat.is_download_only();
        if self.resend_head(from, heartbeat) || is_deferral_over {
            let was_deferred = self.retransmission.deferred_peers.contains(from);
            let cause = if was_deferred { ResendCause::Loss } else { ResendCause::Timeout };
            self.retransmission.deferred_peers.remove(from);
            self.resend_messages(Recipient::One(from), cause);
        }
    }

    /// Returns whether the instance's messages must follow. All validators send them, which would
    /// fill a slow link, so the interval doubles until the peer reaches the head that it was sent.
    fn resend_head(&mut self, from: ValidatorIndex, heartbeat: &Heartbeat) -> bool {
        let Context { env, chain, .. } = &mut self.context;
        let (now, lag) = (env.get_time(), env.peers.get_lag(from));
        let timeout = RESEND_TIMEOUT + env.timing.quorum_round_trip;
        let ((epoch, view), entered_at) = self.retransmission.position;
        // While views advance, their certificates are broadcast anyway.
        let is_instance_behind = heartbeat.epoch < epoch
            || (heartbeat.epoch == epoch && heartbeat.view < view && entered_at + timeout < now);
        let last = &mut self.retransmission.assistance[from.as_usize()];
        let is_on_live_path = heartbeat.flow.is_subscribed && !heartbeat.flow.is_downloading;
        let max_interval = match (heartbeat.height < last.height, is_on_live_path) {
            (false, _) => RESEND_TIMEOUT,
            (true, true) => MAX_ASSIST_INTERVAL,
            (true, false) => MAX_DOWNLOAD_ASSIST_INTERVAL,
        };
        let is_repetition = heartbeat.height < last.height && last.height == chain.get_height();
        let is_delayed = is_repetition && heartbeat.is_download_only();
        let interval = if is_delayed { max_interval } else { last.interval.min(max_interval) };
        if now < last.sent_at + interval || (lag <= timeout && !is_instance_behind) {
            return false;
        }
        let interval = (2 * interval).clamp(RESEND_TIMEOUT, max_interval);
        *last = Assistance { sent_at: now, height: chain.get_height(), interval };
        self.send_head_above(from, heartbeat.height);
        is_instance_behind
            && (!heartbeat.is_download_only() || interval == MAX_DOWNLOAD_ASSIST_INTERVAL)
    }

    fn send_head_above(&mut self, peer: ValidatorIndex, height: Height) {
        let Context { env, chain, .. } = &mut self.context;
        // G5: a peer below the seal is in the previous set, and can verify no later head.
        let seal = env.get_committee().get_opening_seal().map(|seal| &seal.head);
        let mut heads = seal.into_iter().chain(chain.get_head());
        if let Some(head) = heads.find(|head| head.header.height > height).cloned() {
            env.send(Recipient::One(peer), Message::Head(head));
        }
    }

    /// Resends what `recipient` has lost, or has not been sent.
    pub(super) fn resend_instance_messages(&mut self, recipient: Recipient) {
        self.resend_messages(recipient, ResendCause::Loss);
    }

    fn resend_messages(&mut self, recipient: Recipient, cause: ResendCause) {
        let mut messages = self.instance.get_retained_messages(&self.context);
        let InstanceSummary { epoch, view, .. } = self.instance.get_summary();
        let Context { env, voter, .. } = &mut self.context;
        let votes = voter.iter_resendable().map(Message::from);
        messages.extend(votes.filter(|vote| vote.get_epoch() == Some(epoch)));
        messages.extend(self.instance.get_last_attestation());
        let terms = env.config.parameters.term_length;
        let first_term = terms.get_term(view).saturating_sub(RESENT_TERM_COUNT);
        // The last vote of a kind can be as old as the epoch.
        messages.retain(|message| match message {
            Message::Certificate(votes) if votes.body.kind == VoteKind::Nullify => {
                terms.get_term(View(votes.body.round)) >= first_term
            }
            Message::AbortHistory(_) => self.pending_abort.is_some(),
            Message::BftProposal(proposal) => proposal.vote.body.round >= view.0,
            _ => true,
        });
        self.retransmission.limit_messages(env, (recipient, cause), &mut messages);
        messages.into_iter().for_each(|message| env.send(recipient, message));
    }
}
