//! Collects what the kernel needs to check a proposal, and adds the conditions of R5, B5, S4 and S5.

use std::sync::Arc;

use kiravale_kernel::{JustifiedProposal, Verified};
use kiravale_types::{ChainState, EntryKind, View, Vote, VoteKind};

use super::Bft;
use crate::BftProposal;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness, require_condition};
use crate::switch_policy::is_seal_acceptable;

/// The kernel's approval of a proposal, and the built state at its head.
pub(super) type ValidProposal = (JustifiedProposal, Arc<ChainState>);

impl Bft {
    /// `proposal` is for the voting view.
    pub(super) fn check_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Verified<BftProposal>,
    ) -> Readiness<ValidProposal> {
        let BftProposal { parent_view, head, ref block, vote, .. } = **proposal;
        let mut holders = self.certificates.get_notarize_votes().get_voters(vote.body.round);
        holders.insert(vote.signer);
        let view = View(vote.body.round);
        // A pipelined proposal that skips a view is rejected without a fetch of nullifications.
        require_condition(view == self.current.view || parent_view.next() == view)?;
        self.certificates.check_parent_view(context, (parent_view, view), holders)?;
        let (parent, init_history) =
            match self.resolve_parent_state(context, (parent_view, view))? {
                Some(parent) => (parent, None),
                None => {
                    let handover = proposal.decode_system_entry(EntryKind::Handover)?;
                    let state = self.handover.as_mut().ok_or(NotReady::Invalid)?;
                    let (init_history, parent) =
                        state.resolve_init_state(context, &handover, holders)?;
                    (parent, Some(init_history))
                }
            };
        let init_history = init_history.as_deref();
        let justified =
            context.voter.check_proposal(&self.certificates, proposal, &parent, init_history)?;
        let Some(block) = block else {
            return Ok((justified, parent));
        };
        let timestamp = block.header.timestamp;
        let failed_leader = self.get_failed_leader((parent_view, view), &parent);
        require_condition(
            block.inputs.failed_leader == failed_leader.filter(|_| init_history.is_none()),
        )?;
        // B7: this block holds no request, and does not move ledger time.
        let is_minimal_handover = init_history.is_some()
            && block.inputs.tips.is_empty()
            && timestamp == parent.header.timestamp;
        if !(is_minimal_handover && self.are_views_failing(context)) {
            context.env.check_timestamp(timestamp, parent.header.timestamp)?;
        }
        if let Ok(seal) = proposal.decode_system_entry(EntryKind::Seal) {
            require_condition(is_seal_acceptable(context, &parent, timestamp, &seal))?;
        }
        let Context { env, lanes, chain, .. } = context;
        chain.tree.insert_block(env, head, block);
        let notarize_vote = Vote { kind: VoteKind::Notarize, digest: head, ..vote.body };
        let is_voted = self.certificates.get_notarize_votes().has_honest_vote(env, &notarize_vote);
        Ok((justified, chain.tree.resolve_block(env, lanes, head, holders, is_voted)?))
    }
}
