//! B1, B8, B9, C9, H1: this validator's proposals.

use std::sync::Arc;

use kiravale_kernel::{Parent, VoteMessage};
use kiravale_types::{
    BatchId, Block, BlockInputs, ChainState, Digest, EntryKind, ValidatorSet, View, VoteKind,
};

use super::{Bft, MAX_PIPELINE_DEPTH};
use crate::BuildId;
use crate::instance::Context;
use crate::policy::PROCESSING_MARGIN;
use crate::readiness::{NotReady, Readiness};
use crate::switch_policy::build_set_change;

/// A block that this validator will propose.
#[derive(Clone, Copy)]
pub(super) struct OwnBuild {
    id: BuildId,
    parent_view: View,
    view: View,
}

impl Bft {
    pub(super) fn poll_proposer(&mut self, context: &mut Context) {
        let view = self.get_voting_view(context);
        let is_proposer = self.term.leader == context.env.config.own_index
            && context.voter.can_cast(VoteKind::Propose, self.epoch, view.0)
            && view.0 - self.current.view.0 <= MAX_PIPELINE_DEPTH
            && !context.env.is_stopping
            && !context.env.peers.is_far_behind(self.term.leader)
            && !self.is_leader_uncertain(context);
        if !is_proposer {
            return;
        }
        if let Some(OwnBuild { id, parent_view, .. }) = self.build.filter(|own| own.view == view) {
            match context.chain.tree.get_own_block(id) {
                Ok(block) => {
                    let head = block.header.compute_hash();
                    return self.send_proposal(context, (parent_view, view), head, Some(block));
                }
                Err(NotReady::Pending) => return,
                Err(NotReady::Invalid) => self.build = None,
            }
        }
        if context.env.is_due(self.propose_at) {
            // Whatever is not ready is tried again at the next poll.
            let _ = self.start_proposal(context, view);
        }
    }

    fn start_proposal(&mut self, context: &mut Context, view: View) -> Readiness<()> {
        let parent_view = if view == self.current.view {
            self.certificates.find_parent_view(context, view)?
        } else {
            View(view.0 - 1)
        };
        let is_first_view = self.term.follows_failure && view == self.terms.get_first_view(view);
        let result = self.select_inputs(context, (parent_view, view));
        // C10: the voters that hold the parent wait only half a deadline for a proposal.
        if result.is_err()
            && is_first_view
            && let Ok(Parent::Block(head)) =
                context.voter.find_attested_parent(&self.certificates, (parent_view, view))
            && context.env.is_due(self.term.entered_at + context.env.timing.commit_timeout / 4)
        {
            context.env.count_branch("proposal_empty");
            self.send_proposal(context, (parent_view, view), head, None);
        }
        let (parent, inputs) = result?;
        let are_views_failing = self.are_views_failing(context);
        let Context { env, lanes, chain, .. } = context;
        // C8: only a block can mark a failed leader.
        let has_mark = inputs.failed_leader.is_some() && self.current.pending_since.is_some();
        if inputs.tips.is_empty() && inputs.system_entry.is_none() && !has_mark {
            // The parent's finalization is usually on its way, and makes an empty view needless.
            let delay = env.timing.quorum_round_trip + PROCESSING_MARGIN;
            let pending_since = self.current.pending_since.filter(|_| view == self.current.view);
            if pending_since.is_some_and(|since| is_first_view || env.is_due(since + delay)) {
                env.count_branch("proposal_empty");
                self.send_proposal(context, (parent_view, view), parent.head, None);
            }
            return Ok(());
        }
        let is_handover = parent.epoch < self.epoch;
        // B7: a handover cannot be empty, so it is the same block in every view.
        let timestamp = if are_views_failing {
            parent.header.timestamp
        } else {
            env.choose_timestamp(parent.header.timestamp)
        };
        // G4: nothing is ordered between a handover and a due seal, so pacing would only add to that pause.
        let is_paced = !parent.registry.is_set_change_due() || !is_handover;
        // A pipeline that is shorter than a round trip would send its blocks in bursts.
        let interval =
            env.timing.block_interval.max(env.timing.quorum_round_trip / MAX_PIPELINE_DEPTH as u32);
        self.propose_at = env.get_time() + interval * u32::from(is_paced);
        self.term.window.record_block(view, lanes.count_bytes(env, &parent, &inputs.tips));
        let id = chain.tree.start_own_build(env, lanes, &parent, (self.epoch, timestamp), inputs);
        self.build = id.map(|id| OwnBuild { id, parent_view, view });
        Ok(())
    }

    /// F6, C9.
    fn select_tips(
        &self,
        Context { env, lanes, .. }: &Context,
        parent: &ChainState,
    ) -> Vec<BatchId> {
        let tips = lanes.select_received_tips(env, parent);
        lanes.limit_tips(env, parent, &tips, self.term.window.compute_block_limit(env))
    }

    /// Returns the state to extend, and the inputs of the block.
    fn select_inputs(
        &mut self,
        context: &mut Context,
        (parent_view, view): (View, View),
    ) -> Readiness<(Arc<ChainState>, BlockInputs)> {
        let mut inputs = BlockInputs::default();
        let parent = if let Some(parent) =
            self.resolve_parent_state(context, (parent_view, view))?
        {
            if self.is_chain_closed(context, &parent) {
                return Ok((parent, inputs));
            }
            inputs.failed_leader = (self.term.failures.first_leader)
                .filter(|&leader| self.can_mark_leader((parent_view, view), &parent, leader));
            // A seal is alone in its block, so after a failure, batches that have waited long go first.
            let Context { env, lanes, switch_policy, .. } = &*context;
            let is_batch_late = parent_view.next() < view
                && lanes
                    .get_oldest_pending_time(&parent.cut)
                    .is_some_and(|since| since + env.timing.commit_timeout / 2 < env.get_time());
            if !is_batch_late && let Some(change) = build_set_change(env, &parent) {
                inputs.system_entry =
                    Some(env.sign_epoch_entry(EntryKind::SetChange, self.epoch, &change));
                return Ok((parent, inputs));
            }
            if !is_batch_late && let Some(seal) = switch_policy.build_seal(env, &parent) {
                inputs.system_entry =
                    Some(context.env.sign_epoch_entry(EntryKind::Seal, self.epoch, &seal));
                return Ok((parent, inputs));
            }
            parent
        } else {
            let handover_state = self.handover.as_mut().ok_or(NotReady::Invalid)?;
            let quorum = context.env.get_committee().get_quorum();
            let handover = handover_state.build_handover(quorum).ok_or(NotReady::Pending)?;
            let parent =
                handover_state.resolve_init_state(context, &handover, ValidatorSet::default())?;
            inputs.system_entry =
                Some(context.env.sign_epoch_entry(EntryKind::Handover, self.epoch, &handover));
            if self.are_views_failing(context) {
                return Ok((parent, inputs));
            }
            parent
        };
        inputs.tips = self.select_tips(context, &parent);
        Ok((parent, inputs))
    }

    fn send_proposal(
        &mut self,
        context: &mut Context,
        (parent_view, view): (View, View),
        head: Digest,
        block: Option<Arc<Block>>,
    ) {
        let Context { env, voter, .. } = context;
        if voter.sign_proposal(env, self.epoch, (parent_view, view), (head, block))
            && let Some(VoteMessage::BftProposal(proposal)) =
                voter.get_last_message(VoteKind::Propose)
        {
            self.proposals.insert_unreleased(env, proposal.clone());
        }
    }
}
