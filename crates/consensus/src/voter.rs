//! The only code that signs votes. It refuses a vote that conflicts with an earlier one, and holds
//! each signature back until its record is durable (D1).
//!
//! The vote log is written in order, so a durable vote implies that the batches, blocks and
//! certificates logged before it are durable too.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{
    Block, Digest, Epoch, Height, ReadBarrier, Signed, View, Vote, VoteKind, VrfProof,
};

use crate::environment::Environment;
use crate::{
    AbortHistory, BftProposal, Message, OptimisticProposal, Recipient, Record, SignedHistory,
    StateRecord, SyncTicket, TermLength,
};

pub(crate) struct Voter {
    terms: TermLength,
    /// False until D3 is complete, and from state loss until the rejoin (D4).
    is_enabled: bool,
    /// The last vote of each kind: the high-water marks of D4. Never pruned.
    last_votes: BTreeMap<VoteKind, (Vote, Message)>,
    /// The highest view that is known to be finalized.
    finalized_slot: (Epoch, u64),
    /// The view in which the last Rejoin took effect. A lost log may have held any vote up to it.
    rejoin_slot: Option<(Epoch, View)>,
    /// The fields of [`StateRecord::Reconstructed`] (D6).
    reconstruction: Option<((Epoch, u64), Option<Vote>)>,
    /// The votes that have not left yet, in log order.
    unsynced: VecDeque<(SyncTicket, Message)>,
    released_at: Duration,
}

/// What travels with a vote.
pub(crate) enum Attachment {
    None,
    SequencedBlock(Arc<Block>),
    Proposal {
        parent_view: View,
        head: Digest,
        block: Option<Arc<Block>>,
        vrf_proof: Option<VrfProof>,
    },
    History(AbortHistory),
}

impl Voter {
    pub fn new(terms: TermLength) -> Self {
        Self {
            terms,
            is_enabled: false,
            last_votes: BTreeMap::new(),
            finalized_slot: Default::default(),
            rejoin_slot: None,
            reconstruction: None,
            unsynced: VecDeque::new(),
            released_at: Duration::ZERO,
        }
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Disabling drops the votes that have not left, because a lost log may conflict with them.
    pub fn set_enabled(&mut self, is_enabled: bool) {
        self.unsynced.clear();
        self.is_enabled = is_enabled;
    }

    /// Returns whether a vote of `kind` for `round` of `epoch` is consistent with all earlier votes.
    pub fn can_cast(&self, kind: VoteKind, epoch: Epoch, round: u64) -> bool {
        let is_consistent = match kind {
            // A3: no vote follows the abort history of its epoch.
            VoteKind::Accept | VoteKind::Commit => self.is_above_mark(VoteKind::Abort, (epoch, 0)),
            // B2, B3: never both for one view.
            VoteKind::Finalize => !self.has_given_up(epoch, View(round)),
            VoteKind::Nullify => self.is_above_mark(VoteKind::Finalize, (epoch, round)),
            VoteKind::Abort | VoteKind::Propose | VoteKind::Notarize => true,
        };
        self.is_enabled && is_consistent && self.is_above_mark(kind, (epoch, round))
    }

    /// B2: returns whether a nullify vote excludes a finalize vote in `view`. It does so up to the
    /// end of its term, unless a finalization at or above it proves that it is in no nullification.
    pub fn has_given_up(&self, epoch: Epoch, view: View) -> bool {
        self.last_votes.get(&VoteKind::Nullify).is_some_and(|(vote, _)| {
            self.finalized_slot < vote.get_slot()
                && (epoch, view) <= (vote.epoch, self.terms.get_last_view(View(vote.round)))
        })
    }

    pub fn set_finalized_view(&mut self, epoch: Epoch, view: View) {
        self.finalized_slot = (epoch, view.0);
    }

    /// Signs and logs `vote` if [`Voter::can_cast`] permits it, and returns whether it did.
    pub fn cast(&mut self, env: &mut Environment, vote: Vote, attachment: Attachment) -> bool {
        if !self.can_cast(vote.kind, vote.epoch, vote.round) {
            return false;
        }
        let message = attachment.into_message(env.sign(vote));
        env.log(message.clone());
        self.last_votes.insert(vote.kind, (vote, message.clone()));
        self.unsynced.push_back((env.request_sync(), message));
        true
    }

    /// Broadcasts the next vote that has become durable, and returns it for local delivery.
    pub fn release_synced(&mut self, env: &mut Environment) -> Option<Message> {
        // A socket write costs far more than its bytes. Under heavy congestion, commit and finalize votes
        // wait up to one pacing interval for an accept or notarize vote to share a packet with.
        let mut synced =
            self.unsynced.iter().take_while(|(ticket, _)| env.is_synced(*ticket)).peekable();
        let is_commit_vote = |message: &Message| {
            message
                .get_vote()
                .is_some_and(|vote| matches!(vote.body.kind, VoteKind::Commit | VoteKind::Finalize))
        };
        let is_deferrable =
            synced.peek().is_some() && synced.all(|(_, message)| is_commit_vote(message));
        if is_deferrable
            && env.peers.get_queueing_margin() > env.config.parameters.min_pacing_interval
            && self.released_at != env.get_time()
            && !env.is_due(self.released_at + env.peers.get_pacing_interval() * 5 / 4)
        {
            return None;
        }
        let (_, message) = self.unsynced.pop_front_if(|(ticket, _)| env.is_synced(*ticket))?;
        self.released_at = env.get_time();
        env.send(Recipient::All, message.clone());
        Some(message)
    }

    /// Returns whether a vote of `kind` waits for its fsync.
    pub fn is_syncing(&self, kind: VoteKind) -> bool {
        let mut votes = self.unsynced.iter().filter_map(|(_, message)| message.get_vote());
        votes.any(|vote| vote.body.kind == kind)
    }

    /// Returns the last vote of `kind` if it is of `epoch`.
    pub fn get_last_vote(&self, kind: VoteKind, epoch: Epoch) -> Option<Vote> {
        let adopted =
            self.reconstruction.and_then(|(_, vote)| vote).filter(|vote| vote.kind == kind);
        let last_vote = self.last_votes.get(&kind).map(|(vote, _)| *vote).or(adopted);
        last_vote.filter(|vote| vote.epoch == epoch)
    }

    /// T5. After a reconstruction (D6), any vote up to its mark may have been cast.
    pub fn get_read_barrier(&self, height: Height) -> ReadBarrier {
        let kinds = [VoteKind::Accept, VoteKind::Commit, VoteKind::Finalize];
        let votes = kinds.iter().filter_map(|kind| self.last_votes.get(kind));
        let lost_vote = self.reconstruction.map(|(mark, _)| (mark, Digest::ZERO));
        let votes = votes.map(|(vote, _)| (vote.get_slot(), vote.digest)).chain(lost_vote);
        ReadBarrier { height, last_vote: votes.max() }
    }

    /// Iterates over the durable last votes that the instance of `epoch` handles.
    pub fn iter_resendable(&self, epoch: Epoch) -> impl Iterator<Item = Message> {
        let is_durable = |message: &Message| {
            self.unsynced.iter().all(|(_, unsynced)| unsynced.get_vote() != message.get_vote())
        };
        let messages = self.last_votes.values().map(|(_, message)| message);
        messages
            .filter(move |message| {
                self.is_enabled && message.get_epoch() == Some(epoch) && is_durable(message)
            })
            .cloned()
    }

    /// Returns whether this validator cannot have cast a vote of `kind` in `slot` unless its log
    /// has lost records (D4).
    pub fn is_above_mark(&self, kind: VoteKind, slot: (Epoch, u64)) -> bool {
        // A lost log may have held pipelined votes up to the end of the term.
        let is_above_loss = |epoch, view: View| match kind {
            VoteKind::Propose | VoteKind::Notarize => {
                (epoch, self.terms.get_last_view(view).0) < slot
            }
            _ => (epoch, view.0) < slot,
        };
        self.last_votes.get(&kind).is_none_or(|(vote, _)| vote.get_slot() < slot)
            && self.rejoin_slot.is_none_or(|(epoch, view)| is_above_loss(epoch, view))
            && self.reconstruction.is_none_or(|((epoch, round), _)| {
                kind == VoteKind::Abort || is_above_loss(epoch, View(round))
            })
    }

    /// Raises the marks to a logged message, if it carries a vote.
    pub fn restore_vote(&mut self, message: &Message) {
        let Some(&Signed { body: vote, .. }) = message.get_vote() else { return };
        if self.last_votes.get(&vote.kind).is_none_or(|(last, _)| last.get_slot() < vote.get_slot())
        {
            self.last_votes.insert(vote.kind, (vote, message.clone()));
        }
    }

    pub fn set_rejoin_slot(&mut self, epoch: Epoch, view: View) {
        self.rejoin_slot = self.rejoin_slot.max(Some((epoch, view)));
    }

    pub fn set_reconstruction(&mut self, slot: (Epoch, u64), accepted: Option<Vote>) {
        self.reconstruction = Some((slot, accepted));
    }

    pub fn get_rejoin_epoch(&self) -> Option<Epoch> {
        self.rejoin_slot.map(|(epoch, _)| epoch)
    }

    /// Appends the records that restore the marks, and the votes that wait for a sync.
    pub fn append_records(&self, records: &mut Vec<Record>) {
        let rejoined = self.rejoin_slot.map(|(epoch, view)| StateRecord::Rejoined(epoch, view));
        let reconstructed = self
            .reconstruction
            .map(|(slot, accepted)| StateRecord::Reconstructed { slot, accepted });
        records.extend(rejoined.into_iter().chain(reconstructed).map(Record::State));
        records.extend(self.unsynced.iter().map(|(_, message)| message.clone().into()));
        records.extend(self.last_votes.values().map(|(_, message)| message.clone().into()));
    }
}

impl Attachment {
    fn into_message(self, vote: Signed<Vote>) -> Message {
        match self {
            Self::None => Message::Vote(vote),
            Self::SequencedBlock(block) => {
                Message::OptimisticProposal(OptimisticProposal { block, vote })
            }
            Self::Proposal { parent_view, head, block, vrf_proof } => {
                let proposal = BftProposal { parent_view, head, block, vrf_proof, vote };
                Message::BftProposal(Arc::new(proposal))
            }
            Self::History(history) => {
                Message::AbortHistory(Arc::new(SignedHistory { history, vote }))
            }
        }
    }
}
