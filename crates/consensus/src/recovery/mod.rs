//! What must happen before a validator votes.
//!
//! - At every start: ask the peers for their heads and for this validator's last votes, wait for
//!   q - 1 answers, and catch up (D3).
//! - The log is missing, or a peer shows a vote above its marks: the state is lost. Abort optimistic
//!   mode, commit a Rejoin entry, and vote only in views after the one that finalizes it (D4).

mod reconstruction;
mod replay;
mod witness;

use std::time::Duration;

use bytes::Bytes;
use kiravale_types::{
    Digest, EntryKind, Height, Incarnation, RejoinRecord, RequestId, Signed, ValidatorIndex,
    ValidatorSet, View, Vote, VoteKind,
};

pub use self::reconstruction::{
    ReconstructionError, is_state_lost, reconstruct_log, verify_logged_message,
};
pub(crate) use self::replay::ReplayProgress;
pub(crate) use self::witness::Witness;
use crate::environment::Environment;
use crate::instance::Context;
use crate::policy::{QUERY_INTERVAL, REJOIN_INTERVAL};
use crate::{Message, Phase, Recipient, Record, StateRecord, SyncTicket};

pub(crate) struct Recovery {
    is_starting: bool,
    is_state_lost: bool,
    start_counter: u64,
    /// Covers the record of `start_counter` (L1).
    start_ticket: SyncTicket,
    answered: ValidatorSet,
    query_at: Duration,
    /// The nonce of the Rejoin entry, and this validator's last committed Rejoin when it was chosen.
    rejoin: Option<(RequestId, Option<RejoinRecord>)>,
    rejoin_at: Duration,
}

impl Recovery {
    /// Logs the start. `last_start_counter` and `is_state_lost` come from the log.
    pub fn new(env: &mut Environment, last_start_counter: u64, is_state_lost: bool) -> Self {
        // The clock keeps the counter rising across an undetected rollback.
        let start_counter = last_start_counter.saturating_add(1).max(env.now.wall.0);
        env.log(Record::State(StateRecord::Started(start_counter)));
        Self {
            is_starting: true,
            is_state_lost,
            start_counter,
            start_ticket: env.request_sync(),
            answered: ValidatorSet::default(),
            query_at: Duration::ZERO,
            rejoin: None,
            rejoin_at: Duration::ZERO,
        }
    }

    pub fn get_phase(&self) -> Phase {
        match (self.is_starting, self.is_state_lost) {
            (true, _) => Phase::Starting,
            (false, true) => Phase::Rejoining,
            (false, false) => Phase::Voting,
        }
    }

    /// L1.
    pub fn get_incarnation(&self, context: &Context) -> Incarnation {
        let rejoin_position = get_own_rejoin(context).map(|rejoin| rejoin.position);
        Incarnation { rejoin_position, start_counter: self.start_counter }
    }

    /// D3: sends the query to `peer` unless it has answered. Answers that arrive after the start
    /// are still checked.
    pub fn send_query(&self, env: &mut Environment, peer: ValidatorIndex) {
        if !self.answered.contains(peer) {
            env.send(
                Recipient::One(peer),
                Message::RecoveryQuery { nonce: env.config.start_nonce },
            );
        }
    }

    /// D3, D4: `votes` are the votes of this validator that `from` shows.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        nonce: [u8; 16],
        mut votes: impl Iterator<Item = Signed<Vote>>,
    ) {
        let Context { env, voter, .. } = context;
        if nonce != env.config.start_nonce || !self.answered.insert(from) {
            return;
        }
        let is_forgotten = |vote: Signed<Vote>| {
            vote.signer == env.config.own_index
                && vote.body.epoch >= env.get_committee().get_first_epoch()
                && voter.is_above_mark(vote.body.kind, vote.body.get_slot())
                && env.get_committee().verify(&vote)
        };
        if votes.any(is_forgotten) {
            self.set_state_lost(env);
        }
    }

    pub fn poll(&mut self, context: &mut Context, is_caught_up: bool) {
        let env = &mut context.env;
        let unanswered = env.peers.get_alive().difference(self.answered);
        if unanswered.len() > 1 && env.is_interval_due(&mut self.query_at, QUERY_INTERVAL) {
            unanswered.iter().for_each(|peer| self.send_query(env, peer));
        }
        if self.is_starting {
            let has_answers = self.answered.len() + 1 >= env.get_committee().get_quorum();
            if !has_answers || !is_caught_up || !env.is_synced(self.start_ticket) {
                return;
            }
            self.is_starting = false;
            // Each counter is durable before it signs a batch, so only a rollback explains this.
            let own_tip = context.chain.get_committed().cut.get_tip(context.env.config.own_index);
            if own_tip.is_some_and(|tip| tip.incarnation >= self.get_incarnation(context)) {
                self.set_state_lost(&mut context.env);
            }
        }
        if self.is_state_lost {
            self.poll_rejoin(context);
        }
    }

    pub fn append_records(&self, records: &mut Vec<Record>) {
        records.push(Record::State(StateRecord::Started(self.start_counter)));
        records.extend(self.is_state_lost.then_some(Record::State(StateRecord::StateLost)));
    }

    fn set_state_lost(&mut self, env: &mut Environment) {
        if !std::mem::replace(&mut self.is_state_lost, true) {
            env.count_branch("state_loss_detected");
            env.log(Record::State(StateRecord::StateLost));
            env.request_sync();
        }
    }

    /// D4. The nonce is fresh, so the entry's block was proposed after every vote that a lost log may
    /// have held.
    fn poll_rejoin(&mut self, context: &mut Context) {
        let committed_rejoin = get_own_rejoin(context);
        let Context { env, chain, voter, .. } = context;
        let own_nonce = self.rejoin.map(|(nonce, _)| nonce);
        if own_nonce.is_some() && committed_rejoin.map(|rejoin| rejoin.nonce) == own_nonce {
            let vote = chain.get_head().map(|head| head.votes.body);
            if let Some(Vote { kind, epoch, round, .. }) = vote {
                env.count_branch("rejoined");
                if kind == VoteKind::Finalize {
                    env.log(Record::State(StateRecord::Rejoined(epoch, View(round))));
                    voter.set_rejoin_slot(epoch, View(round));
                } else {
                    env.count_branch("rejoined_in_optimistic_mode");
                    env.log(Record::State(StateRecord::RejoinedAtBlock(epoch, Height(round))));
                    voter.set_rejoin_block(epoch, Height(round));
                    // No vote follows in this epoch that would sync the record.
                    env.request_sync();
                }
                self.is_state_lost = false;
                self.rejoin = None;
            }
            return;
        }
        // The state keeps only the last Rejoin, and one of an earlier start may have hidden this one.
        let (nonce, _) = match self.rejoin.filter(|&(_, previous)| previous == committed_rejoin) {
            Some(rejoin) => rejoin,
            None => {
                let digest = Digest::hash_value(
                    "kiravale/rejoin-nonce/v1",
                    &(env.config.start_nonce, committed_rejoin),
                );
                *self.rejoin.insert((RequestId::from_digest(&digest), committed_rejoin))
            }
        };
        if env.is_interval_due(&mut self.rejoin_at, REJOIN_INTERVAL) {
            let entry = env.config.sign_system_entry(EntryKind::Rejoin, nonce, Bytes::new());
            env.send(Recipient::All, Message::Rejoin(entry));
        }
    }
}

fn get_own_rejoin(context: &Context) -> Option<RejoinRecord> {
    context.chain.get_committed().validators[context.env.config.own_index.as_usize()].rejoin
}
