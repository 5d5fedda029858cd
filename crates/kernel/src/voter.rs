//! The voter's state, its epoch (O3, B4, A3, B8), and the durability of its votes (D1).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kiravale_types::{
    CertifiedHead, ChainState, Committee, Digest, Epoch, Header, Height, Mode, Signed,
    ValidatorIndex, View, Vote, VoteCertificate, VoteKind,
};

use crate::{Attestation, TermLength, ValidatorKey, Verified, ViewCertificate, VoteMessage};

/// Identifies one sync of the vote log. A later ticket stands for the earlier ones.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncTicket(pub u64);

/// The vote log. It is written in order, so a durable vote implies that the batches, blocks and
/// certificates logged before it are durable too.
pub trait VoteLog {
    /// Appends a certificate that justifies later votes.
    fn append_certificate(&mut self, certificate: &ViewCertificate);

    /// Appends a vote, and requests a sync that covers it.
    fn append_vote(&mut self, message: &VoteMessage) -> SyncTicket;

    /// Requests a sync that covers all records so far.
    fn request_sync(&mut self) -> SyncTicket;

    /// Returns whether the sync of `ticket` is complete.
    fn is_synced(&self, ticket: SyncTicket) -> bool;
}

/// The votes of one validator in its current set. Each method that votes returns whether it did.
#[derive(Debug, Clone)]
pub struct Voter {
    pub(crate) committee: Arc<Committee>,
    pub(crate) own_index: ValidatorIndex,
    pub(crate) key: ValidatorKey,
    pub(crate) terms: TermLength,
    /// False until D3 is complete, and from state loss until the rejoin (D4).
    pub(crate) is_enabled: bool,
    /// The state after the highest committed block.
    pub(crate) committed: Arc<ChainState>,
    /// Whether an abort certificate has ended the epoch of `committed`.
    pub(crate) is_aborted: bool,
    /// The last vote of each [`VoteKind::get_mark_kind`]: the high-water marks of D4. Never pruned.
    pub(crate) last_votes: BTreeMap<VoteKind, VoteMessage>,
    /// The chain that ends at the last accepted block, above the committed height.
    pub(crate) accepted: VecDeque<Header>,
    /// The highest prepare certificate. It is logged before the commit vote that it justifies.
    pub(crate) prepare: Option<Verified<VoteCertificate>>,
    /// The highest view that is known to be finalized.
    pub(crate) finalized_slot: (Epoch, u64),
    /// The view in which the last Rejoin took effect. A lost log may have held any vote up to it.
    pub(crate) rejoin_slot: Option<(Epoch, View)>,
    /// The certified block at which the last Rejoin in an optimistic epoch took effect.
    pub(crate) rejoin_block: Option<(Epoch, Height)>,
    /// D6: the highest slot in the donors' logs, and their highest accept vote.
    pub(crate) reconstruction: Option<((Epoch, u64), Option<Vote>)>,
    /// C2: the last head that got this validator's notarize vote or attestation.
    pub(crate) last_attested: Option<Attestation>,
    /// The votes that have not been released, in log order.
    unsynced: VecDeque<(SyncTicket, VoteMessage)>,
    /// The attestations whose blocks may not be durable yet.
    pub(crate) unsynced_attestations: VecDeque<(SyncTicket, Signed<Attestation>)>,
}

impl Voter {
    /// Returns a disabled voter without marks. `committed` is the state of the stored ledger.
    pub fn new(
        committee: Arc<Committee>,
        (own_index, key): (ValidatorIndex, ValidatorKey),
        terms: TermLength,
        committed: Arc<ChainState>,
    ) -> Self {
        Self {
            committee,
            own_index,
            key,
            terms,
            is_enabled: false,
            committed,
            is_aborted: false,
            last_votes: BTreeMap::new(),
            accepted: VecDeque::new(),
            prepare: None,
            finalized_slot: Default::default(),
            rejoin_slot: None,
            rejoin_block: None,
            reconstruction: None,
            last_attested: None,
            unsynced: VecDeque::new(),
            unsynced_attestations: VecDeque::new(),
        }
    }

    /// Returns whether the voter may vote (D3, D4).
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Disabling drops the unreleased votes, because a lost log may conflict with them.
    pub fn set_enabled(&mut self, is_enabled: bool) {
        self.unsynced.clear();
        self.unsynced_attestations.clear();
        self.is_enabled = is_enabled;
    }

    /// O3, B4: returns the certified head if `certificate` commits the block of `state`. If that is
    /// above the committed block, the voter continues from it, in the epoch that it defines.
    pub fn commit_block(
        &mut self,
        state: &Arc<ChainState>,
        certificate: &Verified<VoteCertificate>,
    ) -> Option<Arc<CertifiedHead>> {
        if !certificate.is_committing(&self.committee) || certificate.body.digest != state.head {
            return None;
        }
        if state.header.height > self.committed.header.height {
            self.is_aborted &= state.epoch == self.committed.epoch;
            self.committed = state.clone();
            self.prune_accepted();
        }
        Some(Arc::new(CertifiedHead { header: state.header, votes: (**certificate).clone() }))
    }

    /// G4: continues in `committee` under `key`, without the marks and unreleased votes of the old set,
    /// and returns the state from which `committee` starts. It returns `None` and changes nothing unless
    /// the committed block is the seal that opens `committee`.
    pub fn enter_next_set(
        &mut self,
        committee: Arc<Committee>,
        (own_index, key): (ValidatorIndex, ValidatorKey),
    ) -> Option<Arc<ChainState>> {
        let is_seal_committed = committee.get_opening_seal()?.head.header == self.committed.header;
        if !is_seal_committed || !self.committed.is_set_retired {
            return None;
        }
        let state = Arc::new(self.committed.enter_next_set());
        let next = Self::new(committee, (own_index, key), self.terms, state.clone());
        *self = Self { is_enabled: self.is_enabled, ..next };
        Some(state)
    }

    /// Returns the validator set in which it votes.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// D1: returns the next vote that has become durable, for the caller to send.
    pub fn release_synced(&mut self, log: &impl VoteLog) -> Option<VoteMessage> {
        let (_, message) = self.unsynced.pop_front_if(|(ticket, _)| log.is_synced(*ticket))?;
        Some(message)
    }

    /// C2: returns the next attestation whose blocks have become durable, for the caller to send.
    pub fn release_attestation(&mut self, log: &impl VoteLog) -> Option<Signed<Attestation>> {
        let is_synced = |(ticket, _): &mut (SyncTicket, _)| log.is_synced(*ticket);
        Some(self.unsynced_attestations.pop_front_if(is_synced)?.1)
    }

    /// Iterates in log order over the votes that have not been released.
    pub fn iter_unreleased(&self) -> impl Iterator<Item = (SyncTicket, VoteKind)> {
        self.unsynced.iter().map(|(ticket, message)| (*ticket, message.get_vote().body.kind))
    }

    /// Iterates over the last votes that are durable.
    pub fn iter_resendable(&self) -> impl Iterator<Item = &VoteMessage> {
        let is_durable = |message: &VoteMessage| {
            self.unsynced.iter().all(|(_, unsynced)| unsynced.get_vote() != message.get_vote())
        };
        self.last_votes.values().filter(move |message| self.is_enabled && is_durable(message))
    }

    /// Iterates over the votes that a new log file must hold. They may not be sent.
    pub fn iter_retained_votes(&self) -> impl Iterator<Item = &VoteMessage> {
        self.unsynced.iter().map(|(_, message)| message).chain(self.last_votes.values())
    }

    /// Computes a digest of everything that decides which votes are permitted. The model check
    /// identifies states by it.
    pub fn compute_state_digest(&self) -> Digest {
        // The pattern names every field, so that a new one cannot be omitted.
        let Self {
            committee,
            own_index: _,
            key: _,
            terms: _,
            is_enabled,
            committed,
            is_aborted,
            last_votes: _,
            accepted,
            prepare: _,
            finalized_slot,
            rejoin_slot,
            rejoin_block,
            reconstruction,
            last_attested,
            unsynced,
            unsynced_attestations,
        } = self;
        // Later votes extend accept, notarize and header votes, and depend only on the slots of the others.
        let votes = self.iter_retained_votes().map(|message| message.get_vote().body);
        let votes = Vec::from_iter(votes.map(|vote| match vote.kind {
            VoteKind::Accept | VoteKind::Notarize | VoteKind::Header => vote,
            _ => Vote { digest: Digest::ZERO, ..vote },
        }));
        let marks =
            (votes, unsynced.len(), finalized_slot, rejoin_slot, rejoin_block, reconstruction);
        let prepare = self.get_prepare(committed.epoch).map(|prepare| prepare.body);
        let seal = committee.get_opening_seal().map(|seal| seal.head.header);
        let chain = (seal, committed.head, is_aborted, accepted, prepare);
        let attestations = (last_attested, unsynced_attestations.len());
        Digest::hash_value("kiravale/voter-state/v1", &(is_enabled, marks, chain, attestations))
    }

    /// Returns the current epoch and its mode, or `None` once the validator set is retired (G4).
    pub(crate) fn get_epoch(&self) -> Option<(Epoch, Mode)> {
        let ChainState { epoch, mode, is_set_retired, .. } = *self.committed;
        let current = if self.is_aborted { (epoch.next(), Mode::Bft) } else { (epoch, mode) };
        (!is_set_retired).then_some(current)
    }

    /// Signs and logs a justified `vote` if the marks permit it, and returns whether it did.
    pub(crate) fn cast_vote(
        &mut self,
        log: &mut impl VoteLog,
        vote: Vote,
        build_message: impl FnOnce(Signed<Vote>) -> VoteMessage,
    ) -> bool {
        if !self.can_cast(vote.kind, vote.epoch, vote.round) {
            return false;
        }
        let ledger_id = self.committee.get_ledger_id();
        let message = build_message(self.key.sign_checked(vote, ledger_id, self.own_index));
        self.unsynced.push_back((log.append_vote(&message), message.clone()));
        self.last_votes.insert(vote.kind.get_mark_kind(), message);
        true
    }
}
