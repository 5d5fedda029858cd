//! What must happen before a validator votes.
//!
//! - At every start: ask the peers for their heads and for this validator's last votes, wait for
//!   q - 1 answers, and catch up (D3).
//! - The log is missing, or a peer or the ledger shows a signature that it lacks: the state is lost.
//!   Abort optimistic mode, commit a Rejoin entry, and vote only above its certificate (D4).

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
    ReconstructionError, has_completed_start, is_state_lost, reconstruct_log, verify_logged_message,
};
pub(crate) use self::replay::ReplayProgress;
pub(crate) use self::witness::Witness;
use crate::dissemination::Environment;
use crate::instance::Context;
use crate::policy::{QUERY_INTERVAL, REJOIN_INTERVAL};
use crate::reindexing::IndexMap;
use crate::{LogIdentity, Message, Phase, Recipient, Record, StateRecord, SyncTicket};

/// The start counter of a reconstructed log, which may be below that of the validator's batches (D6).
pub(crate) const UNKNOWN_START_COUNTER: u64 = 0;

/// What the vote log says about the earlier starts.
#[derive(Default)]
pub(crate) struct LoggedStarts {
    /// `None` if no start has passed D3, as after `init`.
    pub start_counter: Option<u64>,
    /// The highest start counter of the validator's own logged batches.
    pub batch_counter: u64,
    pub log_identity: Option<Signed<LogIdentity>>,
    pub is_state_lost: bool,
}

pub(crate) struct Recovery {
    is_starting: bool,
    is_state_lost: bool,
    /// That of the last start which passed D3. An interrupted start must not raise it, because the
    /// ledger would then no longer prove the age of an old log.
    start_counter: Option<u64>,
    batch_counter: u64,
    /// Covers the record of this start's counter (L1).
    start_ticket: Option<SyncTicket>,
    log_identity: Signed<LogIdentity>,
    /// Covers the record of `log_identity`, unless that was restored.
    identity_ticket: Option<SyncTicket>,
    /// The peers that have answered, and so hold a log identity of this key durably.
    answered: ValidatorSet,
    query_at: Duration,
    /// The nonce of the Rejoin entry, and this validator's last committed Rejoin when it was chosen.
    rejoin: Option<(RequestId, Option<RejoinRecord>)>,
    rejoin_at: Duration,
}

impl Recovery {
    /// Logs the identity at the log's first start in the validator set. Its nonce never changes.
    pub fn new(env: &mut Environment, logged: LoggedStarts) -> Self {
        let (set_number, mut identity_ticket) = (env.get_committee().get_number(), None);
        let nonce = logged.log_identity.map_or(env.config.start_nonce, |it| it.body.nonce);
        let log_identity = logged.log_identity.filter(|it| it.body.set_number == set_number);
        let log_identity = log_identity.unwrap_or_else(|| {
            identity_ticket = Some(env.request_sync());
            log_own_identity(env, nonce)
        });
        Self {
            is_starting: true,
            is_state_lost: logged.is_state_lost,
            start_counter: logged.start_counter,
            batch_counter: logged.batch_counter,
            start_ticket: None,
            log_identity,
            identity_ticket,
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

    /// D3: returns whether this start has had its answers and has caught up.
    pub fn has_passed_check(&self) -> bool {
        self.start_ticket.is_some()
    }

    /// D3: returns whether any q - 1 answers to another log of this key would show it an identity.
    pub fn is_identity_known(&self, env: &Environment) -> bool {
        self.answered.len() >= 2 * env.get_committee().get_fault_limit()
    }

    /// G4: the answers of continuing keys to a continuing key still count, if D3 was complete.
    pub fn enter_next_set(&mut self, env: &mut Environment, by_key: &IndexMap) {
        let is_continued =
            self.has_passed_check() && by_key.map_index(self.log_identity.signer).is_some();
        self.answered =
            if is_continued { by_key.map_set(self.answered) } else { ValidatorSet::default() };
        self.log_identity = log_own_identity(env, self.log_identity.body.nonce);
        (self.query_at, self.rejoin_at) = Default::default();
    }

    /// L1.
    pub fn get_incarnation(&self, context: &Context) -> Incarnation {
        let rejoin_position = get_own_rejoin(context).map(|rejoin| rejoin.position);
        Incarnation { rejoin_position, start_counter: self.start_counter.unwrap_or_default() }
    }

    /// D3: sends the query to `peer` unless it has answered. Answers that arrive after the start
    /// are still checked.
    pub fn send_query(&self, env: &mut Environment, peer: ValidatorIndex) {
        if !self.answered.contains(peer) && self.can_send_queries(env) {
            let (nonce, log_identity) = (env.config.start_nonce, self.log_identity);
            env.send(Recipient::One(peer), Message::RecoveryQuery { nonce, log_identity });
        }
    }

    /// D3, D4: `log_identity` and `votes` are the statements of this validator that `from` shows.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        (from, nonce): (ValidatorIndex, [u8; 16]),
        log_identity: Option<Signed<LogIdentity>>,
        votes: impl Iterator<Item = Signed<Vote>>,
    ) {
        let env = &mut context.env;
        if nonce != env.config.start_nonce || !self.answered.insert(from) {
            return;
        }
        let Signed { body: own, signer: own_index, .. } = self.log_identity;
        let is_other_log = |shown: Signed<LogIdentity>| {
            shown.signer == own_index
                && shown.body.nonce != own.nonce
                && env.get_committee().verify(&shown)
        };
        // A log that has passed D3 has already accounted for every earlier log.
        if self.start_counter.is_none() && log_identity.is_some_and(is_other_log) {
            self.set_state_lost(env);
        }
        votes.for_each(|vote| self.check_shown_vote(context, witness, &vote));
    }

    pub fn poll(&mut self, context: &mut Context, witness: &mut Witness, is_caught_up: bool) {
        let env = &mut context.env;
        let unanswered = env.peers.get_alive().difference(self.answered);
        // During a download the answers are late rather than lost, and each repetition brings a head.
        let is_paused = env.fetcher.selector.is_downloading && !self.query_at.is_zero();
        if unanswered.len() > 1
            && !is_paused
            && self.can_send_queries(env)
            && env.is_interval_due(&mut self.query_at, QUERY_INTERVAL)
        {
            unanswered.iter().for_each(|peer| self.send_query(env, peer));
        }
        if self.start_ticket.is_none() {
            let has_answers = self.answered.len() + 1 >= env.get_committee().get_quorum();
            let head = context.chain.get_head();
            if let Some(vote) = head.and_then(|head| head.votes.get_signed(env.config.own_index)) {
                self.check_shown_vote(context, witness, &vote);
            }
            if has_answers && is_caught_up {
                self.log_start(context);
            }
        }
        self.is_starting = !self.start_ticket.is_some_and(|ticket| context.env.is_synced(ticket));
        if self.is_state_lost && !self.is_starting {
            self.poll_rejoin(context);
        }
    }

    pub fn append_records(&self, records: &mut Vec<Record>) {
        let states = [
            Some(StateRecord::LogIdentity(self.log_identity)),
            self.start_counter.map(StateRecord::Started),
            self.is_state_lost.then_some(StateRecord::StateLost),
        ];
        records.extend(states.into_iter().flatten().map(Record::State));
    }

    /// A new log that lost its identity in a crash would take its own for that of another log.
    /// Without a quorum it cannot pass D3, and its identity would only make a later log count as lost.
    fn can_send_queries(&self, env: &Environment) -> bool {
        let is_identity_durable = self.identity_ticket.is_none_or(|it| env.is_synced(it));
        self.start_counter.is_some() || (is_identity_durable && env.peers.has_quorum())
    }

    /// D4: an own vote above the marks is a state loss. The rejoin accounts for it, so `witness`
    /// keeps it from counting again.
    fn check_shown_vote(
        &mut self,
        Context { env, voter, .. }: &mut Context,
        witness: &mut Witness,
        vote: &Signed<Vote>,
    ) {
        if vote.signer == env.config.own_index
            && vote.body.epoch >= env.get_committee().get_first_epoch()
            && voter.is_above_mark(vote.body.kind, vote.body.get_slot())
            && witness.is_new_vote(vote)
            && env.get_committee().verify(vote)
        {
            self.set_state_lost(env);
            witness.record_vote(vote);
        }
    }

    /// D4: compares the log with the ledger. L1: then logs the counter of this start.
    fn log_start(&mut self, context: &mut Context) {
        let logged_incarnation = self.get_incarnation(context);
        let Context { env, chain, .. } = context;
        let (committed, own_index) = (chain.get_committed(), env.config.own_index);
        let tip = committed.cut.get_tip(own_index).map(|tip| tip.incarnation).unwrap_or_default();
        // The last seal into optimistic mode has a Match of every validator that is not exempt.
        let has_signed_match = committed.epoch > env.get_committee().get_first_epoch()
            && !committed.validators[own_index.as_usize()].is_exempt;
        let mut last_counter = logged_incarnation.start_counter;
        if self.start_counter == Some(UNKNOWN_START_COUNTER) {
            last_counter = tip.start_counter.max(self.batch_counter);
        } else if tip > logged_incarnation || (self.start_counter.is_none() && has_signed_match) {
            // Each counter is durable before its start signs a batch or a Match.
            self.set_state_lost(env);
        }
        // The clock keeps the counter rising across an undetected rollback.
        let start_counter = last_counter.saturating_add(1).max(env.now.wall.0);
        env.log(Record::State(StateRecord::Started(start_counter)));
        (self.start_counter, self.start_ticket) = (Some(start_counter), Some(env.request_sync()));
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
                }
                // On an idle ledger no vote follows that would sync the record.
                env.request_sync();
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

fn log_own_identity(env: &mut Environment, nonce: [u8; 16]) -> Signed<LogIdentity> {
    let identity = env.sign(LogIdentity { set_number: env.get_committee().get_number(), nonce });
    env.log(Record::State(StateRecord::LogIdentity(identity)));
    identity
}

fn get_own_rejoin(context: &Context) -> Option<RejoinRecord> {
    context.chain.get_committed().validators[context.env.config.own_index.as_usize()].rejoin
}
