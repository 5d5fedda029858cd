//! B1 to B3, B8, B9, C1, C2, H1: the votes of a BFT epoch. Safety does not depend on who proposes.

use std::sync::Arc;

use borsh::BorshDeserialize;
use kiravale_types::encoding::decode;
use kiravale_types::governance::RuleVersion;
use kiravale_types::{
    Block, ChainState, Committee, Digest, EntryKind, Epoch, Handover, Mode, Timestamp, View, Vote,
    VoteKind,
};

use crate::readiness::{NotReady, Readiness, require_condition};
use crate::seal::check_seal;
use crate::{
    Attestation, BftProposal, CertifiedViews, InitHistory, Verified, VoteLog, VoteMessage, Voter,
};

/// What a proposal must extend.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Parent {
    /// The block with this header hash.
    Block(Digest),
    /// H1: the init history of the handover entry in the proposal's own block.
    InitHistory,
}

/// C1: a proposal that passed [`Voter::check_header`]. Its justification cannot expire.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JustifiedHeader(Verified<BftProposal>);

/// A proposal that passed [`Voter::check_proposal`]. Its justification cannot expire.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JustifiedProposal {
    proposal: Verified<BftProposal>,
    /// Whether its parent also justifies a vote (B9), and not only an attestation.
    is_vote_justified: bool,
}

impl Voter {
    /// B1, B9: returns what a proposal for `view` on `parent_view` must extend to get a vote. The
    /// result is pending while `views` lacks a certificate.
    pub fn find_parent(&self, views: &CertifiedViews, slots: (View, View)) -> Readiness<Parent> {
        self.find_parent_with(views, slots, self.get_last_vote(VoteKind::Notarize, views.epoch))
    }

    /// C2: returns what it must extend to get an attestation. A header vote justifies none.
    pub fn find_attested_parent(
        &self,
        views: &CertifiedViews,
        slots: (View, View),
    ) -> Readiness<Parent> {
        let attested = self.get_last_attested(views.epoch);
        self.find_parent_with(views, slots, attested.map(|it| it.to_vote(VoteKind::Notarize)))
    }

    /// C1: checks the parent of `proposal`, and its handover, which needs its `init_history`. A seal
    /// is pending, because it gets no header vote (C3).
    pub fn check_header(
        &self,
        views: &CertifiedViews,
        proposal: &Verified<BftProposal>,
        init_history: Option<&InitHistory>,
    ) -> Readiness<JustifiedHeader> {
        let parent = self.find_parent(views, proposal.get_views())?;
        proposal.check_parent(views, parent, init_history)?;
        let has_entry = proposal.block.as_ref().is_some_and(|it| it.inputs.system_entry.is_some());
        if has_entry && parent != Parent::InitHistory {
            return Err(NotReady::Pending);
        }
        Ok(JustifiedHeader(proposal.clone()))
    }

    /// C2: checks the parent of `proposal`, and its handover or seal. `parent` is the state that it
    /// extends, and a handover needs its `init_history`.
    pub fn check_proposal(
        &self,
        views: &CertifiedViews,
        proposal: &Verified<BftProposal>,
        parent: &ChainState,
        init_history: Option<&InitHistory>,
    ) -> Readiness<JustifiedProposal> {
        require_condition(proposal.get_parent_head() == parent.head)?;
        let expected_parent = self.find_attested_parent(views, proposal.get_views())?;
        proposal.check_parent(views, expected_parent, init_history)?;
        if let (Parent::Block(_), Some(block)) = (expected_parent, &proposal.block) {
            // B8: proposals that descend from a seal are empty.
            require_condition(parent.epoch == views.epoch)?;
            if block.inputs.system_entry.is_some() {
                check_seal(&self.committee, parent, proposal, block)?;
            }
        }
        let is_vote_justified =
            self.find_parent(views, proposal.get_views()) == Ok(expected_parent);
        Ok(JustifiedProposal { proposal: proposal.clone(), is_vote_justified })
    }

    /// C1: votes for `proposal` without its data. A set of an earlier protocol has no such votes, so
    /// that its vote logs keep their format.
    pub fn vote_header(
        &mut self,
        log: &mut impl VoteLog,
        JustifiedHeader(proposal): JustifiedHeader,
    ) -> bool {
        let vote = Vote { kind: VoteKind::Header, digest: proposal.head, ..proposal.vote.body };
        self.are_header_votes_permitted()
            && proposal.is_block_attributable(&self.committee)
            && self.is_current_bft_epoch(vote.epoch)
            && self.cast_vote(log, vote, VoteMessage::Vote)
    }

    /// Returns whether the protocol of the current set has header votes.
    pub fn are_header_votes_permitted(&self) -> bool {
        self.committed.get_child_rules() >= RuleVersion::Current
    }

    /// Returns the last head of `epoch` that got this validator's notarize vote or attestation.
    pub fn get_last_attested(&self, epoch: Epoch) -> Option<Attestation> {
        self.last_attested.filter(|attested| attested.epoch == epoch)
    }

    /// B2: votes for `justified` and attests it, with one signature. `built` is the state at its head.
    pub fn vote_notarize(
        &mut self,
        log: &mut impl VoteLog,
        justified: JustifiedProposal,
        built: &ChainState,
    ) -> bool {
        let Some(attestation) = self.check_built(&justified, built) else { return false };
        let vote = attestation.to_vote(VoteKind::Notarize);
        let is_cast = justified.is_vote_justified && self.cast_vote(log, vote, VoteMessage::Vote);
        if is_cast {
            self.last_attested = Some(attestation);
        }
        is_cast
    }

    /// C2: attests `justified`, whatever this validator has voted for. `built` is the state at its head.
    pub fn attest_proposal(
        &mut self,
        log: &mut impl VoteLog,
        justified: JustifiedProposal,
        built: &ChainState,
    ) -> bool {
        let attestation = self.check_built(&justified, built).filter(|_| self.is_enabled);
        let Some(attestation) = attestation else { return false };
        let ledger_id = self.committee.get_ledger_id();
        let signed = self.key.sign_checked(attestation, ledger_id, self.own_index);
        self.unsynced_attestations.push_back((log.request_sync(), signed));
        self.last_attested = Some(attestation);
        true
    }

    /// B2: votes finalize for the head that is notarized in `view`. A reconstructed log (D6) lacks
    /// its own nullify votes, but has the nullifications.
    pub fn vote_finalize(
        &mut self,
        log: &mut impl VoteLog,
        views: &CertifiedViews,
        view: View,
    ) -> bool {
        let Some(notarization) = views.get_notarization(view) else { return false };
        let vote = Vote { kind: VoteKind::Finalize, ..notarization.get_vote() };
        views.get_nullification(view).is_none()
            && self.is_current_bft_epoch(vote.epoch)
            && self.cast_vote(log, vote, VoteMessage::Vote)
    }

    /// B3: votes nullify in `view`. Only the marks limit that.
    pub fn vote_nullify(&mut self, log: &mut impl VoteLog, epoch: Epoch, view: View) -> bool {
        let vote = Vote { kind: VoteKind::Nullify, epoch, round: view.0, digest: Digest::ZERO };
        self.is_current_bft_epoch(epoch) && self.cast_vote(log, vote, VoteMessage::Vote)
    }

    /// B1: signs this validator's only proposal for `view`. Its voters check the content.
    pub fn sign_proposal(
        &mut self,
        log: &mut impl VoteLog,
        epoch: Epoch,
        (parent_view, view): (View, View),
        (head, block): (Digest, Option<Arc<Block>>),
    ) -> bool {
        let digest = BftProposal::compute_digest(parent_view, head, block.is_some(), None);
        let vote = Vote { kind: VoteKind::Propose, epoch, round: view.0, digest };
        self.is_current_bft_epoch(epoch)
            && self.cast_vote(log, vote, |vote| {
                let proposal = BftProposal { parent_view, head, block, vrf_proof: None, vote };
                VoteMessage::BftProposal(Arc::new(proposal))
            })
    }

    /// `previous` is this validator's own statement that stands in for a notarization (B9).
    fn find_parent_with(
        &self,
        views: &CertifiedViews,
        (parent_view, view): (View, View),
        previous: Option<Vote>,
    ) -> Readiness<Parent> {
        require_condition(self.is_current_bft_epoch(views.epoch))?;
        require_condition((views.get_finalized_view()..view).contains(&parent_view))?;
        if views.iter_missing_views((parent_view, view)).next().is_some() {
            let is_pipelined =
                parent_view.next() == view && view != self.terms.get_first_view(view);
            let previous = previous.filter(|vote| is_pipelined && vote.round == parent_view.0);
            return previous.map(|vote| Parent::Block(vote.digest)).ok_or(NotReady::Pending);
        }
        if let Some(notarization) = views.get_notarization(parent_view) {
            return Ok(Parent::Block(notarization.get_vote().digest));
        }
        if self.is_aborted {
            return Ok(Parent::InitHistory);
        }
        // View 0 of a validator set's first epoch stands for the block that the set starts from.
        let ChainState { header, head, .. } = *self.committed;
        require_condition(header.height.0 == 0 || header.epoch < views.epoch)?;
        Ok(Parent::Block(head))
    }

    /// Returns the attestation of `justified`, if `built` is the state at its head.
    fn check_built(
        &self,
        JustifiedProposal { proposal, .. }: &JustifiedProposal,
        built: &ChainState,
    ) -> Option<Attestation> {
        let Vote { epoch, round, .. } = proposal.vote.body;
        let is_valid = built.head == proposal.head
            && proposal.is_block_attributable(&self.committee)
            && self.is_current_bft_epoch(epoch);
        is_valid.then_some(Attestation { epoch, view: View(round), head: proposal.head })
    }

    fn is_current_bft_epoch(&self, epoch: Epoch) -> bool {
        self.get_epoch() == Some((epoch, Mode::Bft))
    }
}

impl BftProposal {
    /// Returns its parent view and its own.
    pub fn get_views(&self) -> (View, View) {
        (self.parent_view, View(self.vote.body.round))
    }

    /// Returns the hash of the block that it extends.
    pub fn get_parent_head(&self) -> Digest {
        self.block.as_ref().map_or(self.head, |block| block.header.parent)
    }

    /// Returns whether the block, if any, is of the proposal's epoch, and whether the proposer
    /// signed its system entry, if any, with no condition that R1 would have to check.
    pub fn is_block_attributable(&self, committee: &Committee) -> bool {
        let Some(block) = &self.block else { return true };
        block.header.epoch == self.vote.body.epoch
            && block.inputs.system_entry.as_ref().is_none_or(|entry| {
                committee.get_public_key(self.vote.signer) == Some(&entry.get_client())
                    && (entry.get_expires_at(), entry.get_after()) == (Timestamp(u64::MAX), None)
                    && entry.verify(committee.get_ledger_id()).is_ok()
            })
    }

    /// Returns the payload of the block's system entry, which must be present and of `kind`.
    pub fn decode_system_entry<T: BorshDeserialize>(&self, kind: EntryKind) -> Readiness<T> {
        let entry = self.block.as_ref().and_then(|block| block.inputs.system_entry.as_ref());
        let entry = entry.filter(|entry| entry.get_kind() == kind).ok_or(NotReady::Invalid)?;
        decode(entry.get_payload()).map_err(|_| NotReady::Invalid)
    }

    /// B1, H1: checks that it is of the epoch of `views`, and extends `parent`.
    fn check_parent(
        &self,
        views: &CertifiedViews,
        parent: Parent,
        init_history: Option<&InitHistory>,
    ) -> Readiness<()> {
        require_condition(self.vote.body.epoch == views.epoch)?;
        let expected_head = match parent {
            Parent::Block(head) => head,
            Parent::InitHistory => {
                let handover: Handover = self.decode_system_entry(EntryKind::Handover)?;
                let init_history = init_history.ok_or(NotReady::Pending)?;
                require_condition(handover == init_history.handover)?;
                require_condition(handover.abort.get_epoch().next() == views.epoch)?;
                init_history.head.1
            }
        };
        require_condition(self.get_parent_head() == expected_head)
    }
}
