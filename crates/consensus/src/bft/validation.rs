//! Collects what the kernel needs to check a proposal, and adds the conditions of R5, C8, S4 and S5.

use std::sync::Arc;

use kiravale_kernel::{Attestation, InitHistory, JustifiedProposal, Parent, Verified};
use kiravale_types::{ChainState, EntryKind, Timestamp, ValidatorSet};

use super::Bft;
use crate::BftProposal;
use crate::handover::HandoverState;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness, require_condition};
use crate::switch_policy::is_seal_acceptable;

impl Bft {
    /// B1, H1: fetches the certificates and abort histories that justify the parent of `proposal`, and
    /// returns its init history if it must be a handover. None of that needs a batch.
    pub(super) fn check_parent(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
    ) -> Readiness<Option<Arc<InitHistory>>> {
        let views @ (parent_view, view) = proposal.get_views();
        // A pipelined proposal that skips a view is rejected without a fetch of nullifications.
        require_condition(view == self.current.view || parent_view.next() == view)?;
        let mut voters = self.certificates.get_view_votes().get_voters(view);
        voters.insert(proposal.vote.signer);
        // C2: the own vote for a later view has replaced the one that justified this parent.
        let parent = match context.voter.find_attested_parent(&self.certificates, views) {
            Err(NotReady::Pending) => self.certificates.check_parent_view(context, views, voters),
            result => result,
        };
        if parent? != Parent::InitHistory {
            return Ok(None);
        }
        let handover = proposal.decode_system_entry(EntryKind::Handover)?;
        let state = self.handover.as_mut().ok_or(NotReady::Invalid)?;
        state.resolve_init_history(context, &handover, voters).map(Some)
    }

    /// R5: every voter checks the timestamp, so an attester need not.
    pub(super) fn check_timestamp(
        &self,
        context: &Context,
        proposal: &BftProposal,
        is_handover: bool,
    ) -> Readiness<()> {
        let Some(block) = &proposal.block else { return Ok(()) };
        let (tree, parent_head) = (&context.chain.tree, &block.header.parent);
        let parent = (tree.get_state(parent_head).map(|state| &state.header))
            .or_else(|| tree.get_block(parent_head).map(|block| &block.header));
        let (timestamp, parent_timestamp) = (block.header.timestamp, parent.map(|it| it.timestamp));
        // B7: this block holds no request, and does not move ledger time.
        let is_minimal_handover =
            is_handover && block.inputs.tips.is_empty() && Some(timestamp) == parent_timestamp;
        if is_minimal_handover && self.are_views_failing(context) {
            return Ok(());
        }
        // A timestamp that equals that of an unknown parent may be valid.
        let result =
            context.env.check_timestamp(timestamp, parent_timestamp.unwrap_or(Timestamp(0)));
        result.map_err(|error| if parent.is_some() { error } else { NotReady::Pending })
    }

    /// C2: builds the head of `proposal`, and returns the kernel's approval and the state at that head.
    pub(super) fn check_block(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
        init_history: Option<&InitHistory>,
    ) -> Readiness<(JustifiedProposal, Arc<ChainState>)> {
        if is_header_voter(context) {
            return Err(NotReady::Pending);
        }
        let BftProposal { head, ref block, vote, .. } = **proposal;
        let views @ (_, view) = proposal.get_views();
        if let Some(block) = block {
            context.chain.tree.insert_block(&mut context.env, head, block);
        }
        let subject = Attestation { epoch: self.epoch, view, head };
        let attesters = self.certificates.get_view_votes().list_head_attesters(&subject);
        let holders = attesters.union(ValidatorSet::from_iter([vote.signer]));
        let parent = match init_history {
            Some(history) => HandoverState::resolve_init_head(context, history, holders)?,
            None => self.resolve_parent_state(context, views)?.ok_or(NotReady::Invalid)?,
        };
        let justified =
            context.voter.check_proposal(&self.certificates, proposal, &parent, init_history)?;
        let Some(block) = block else {
            return Ok((justified, parent));
        };
        require_condition(block.inputs.failed_leader.is_none_or(|leader| {
            init_history.is_none() && self.can_mark_leader(views, &parent, leader)
        }))?;
        if let Ok(seal) = proposal.decode_system_entry(EntryKind::Seal) {
            require_condition(is_seal_acceptable(context, &parent, block.header.timestamp, &seal))?;
        }
        let Context { env, lanes, chain, .. } = context;
        // C4: header votes show nothing about a block's batches.
        let is_valid = attesters.len() >= env.get_committee().get_weak_quorum();
        Ok((justified, chain.tree.resolve_block(env, lanes, head, holders, is_valid)?))
    }
}

/// C7: returns whether this validator only votes for headers. Its download brings the batches of a proposal.
pub(super) fn is_header_voter(Context { env, voter, .. }: &Context) -> bool {
    env.peers.is_far_behind(env.config.own_index) && voter.are_header_votes_permitted()
}
