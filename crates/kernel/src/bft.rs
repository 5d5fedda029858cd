//! B1 to B3, B8, B9, H1: the votes of a BFT epoch. Safety does not depend on who proposes.

use std::sync::Arc;

use borsh::BorshDeserialize;
use kiravale_types::encoding::decode;
use kiravale_types::{
    Block, ChainState, Committee, Digest, EntryKind, Epoch, Handover, Mode, Timestamp, View, Vote,
    VoteKind, VrfProof,
};

use crate::readiness::{NotReady, Readiness, require_condition};
use crate::seal::check_seal;
use crate::{BftProposal, CertifiedViews, InitHistory, Verified, VoteLog, VoteMessage, Voter};

/// What a proposal must extend.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Parent {
    /// The block with this header hash.
    Block(Digest),
    /// H1: the init history of the handover entry in the proposal's own block.
    InitHistory,
}

/// A proposal that passed [`Voter::check_proposal`]. Its justification cannot expire.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JustifiedProposal(Verified<BftProposal>);

impl Voter {
    /// B1, B9: returns what a proposal for `view` on `parent_view` must extend. The result is pending
    /// while `views` lacks a certificate.
    pub fn find_parent(
        &self,
        views: &CertifiedViews,
        (parent_view, view): (View, View),
    ) -> Readiness<Parent> {
        require_condition(self.is_current_bft_epoch(views.epoch))?;
        require_condition((views.get_finalized_view()..view).contains(&parent_view))?;
        if views.iter_missing_views((parent_view, view)).next().is_some() {
            // B9: within a term, this validator's previous vote stands in for the notarization.
            let is_pipelined =
                parent_view.next() == view && view != self.terms.get_first_view(view);
            let own_vote = self.get_last_vote(VoteKind::Notarize, views.epoch);
            let own_vote = own_vote.filter(|vote| is_pipelined && vote.round == parent_view.0);
            return own_vote.map(|vote| Parent::Block(vote.digest)).ok_or(NotReady::Pending);
        }
        if let Some(notarization) = views.get_notarization(parent_view) {
            return Ok(Parent::Block(notarization.body.digest));
        }
        if self.is_aborted {
            return Ok(Parent::InitHistory);
        }
        // View 0 of a validator set's first epoch stands for the block that the set starts from.
        let ChainState { header, head, .. } = *self.committed;
        require_condition(header.height.0 == 0 || header.epoch < views.epoch)?;
        Ok(Parent::Block(head))
    }

    /// Checks the parent of `proposal`, and its handover or seal. `parent` is the state that it
    /// extends, and a handover needs its `init_history`.
    pub fn check_proposal(
        &self,
        views: &CertifiedViews,
        proposal: &Verified<BftProposal>,
        parent: &ChainState,
        init_history: Option<&InitHistory>,
    ) -> Readiness<JustifiedProposal> {
        let BftProposal { parent_view, head, ref block, vote, .. } = **proposal;
        let Vote { epoch, round, .. } = vote.body;
        require_condition(epoch == views.epoch)?;
        require_condition(block.as_ref().map_or(head, |block| block.header.parent) == parent.head)?;
        match self.find_parent(views, (parent_view, View(round)))? {
            Parent::InitHistory => {
                let handover: Handover = proposal.decode_system_entry(EntryKind::Handover)?;
                let init_history = init_history.ok_or(NotReady::Pending)?;
                require_condition(handover == init_history.handover)?;
                require_condition(handover.abort.get_epoch().next() == epoch)?;
                require_condition(parent.head == init_history.head.1)?;
            }
            Parent::Block(expected_parent) => {
                require_condition(parent.head == expected_parent)?;
                // B8: proposals that descend from a seal are empty.
                require_condition(block.is_none() || parent.epoch == epoch)?;
                if let Some(block) = block.as_ref().filter(|it| it.inputs.system_entry.is_some()) {
                    check_seal(&self.committee, parent, proposal, block)?;
                }
            }
        }
        Ok(JustifiedProposal(proposal.clone()))
    }

    /// B2: votes notarize for `proposal`. `built` is the state at its head.
    pub fn vote_notarize(
        &mut self,
        log: &mut impl VoteLog,
        JustifiedProposal(proposal): JustifiedProposal,
        built: &ChainState,
    ) -> bool {
        let vote = Vote { kind: VoteKind::Notarize, digest: proposal.head, ..proposal.vote.body };
        built.head == vote.digest
            && proposal.is_block_attributable(&self.committee)
            && self.is_current_bft_epoch(vote.epoch)
            && self.cast_vote(log, vote, VoteMessage::Vote)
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
        let vote = Vote { kind: VoteKind::Finalize, ..notarization.body };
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
        vrf_proof: Option<VrfProof>,
    ) -> bool {
        let digest = BftProposal::compute_digest(parent_view, head, block.is_some(), vrf_proof);
        let vote = Vote { kind: VoteKind::Propose, epoch, round: view.0, digest };
        self.is_current_bft_epoch(epoch)
            && self.cast_vote(log, vote, |vote| {
                let proposal = BftProposal { parent_view, head, block, vrf_proof, vote };
                VoteMessage::BftProposal(Arc::new(proposal))
            })
    }

    fn is_current_bft_epoch(&self, epoch: Epoch) -> bool {
        self.get_epoch() == Some((epoch, Mode::Bft))
    }
}

impl BftProposal {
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
}
