//! B1, B6, B8, H1: this validator's proposal for the current view.

use std::sync::Arc;

use kiravale_types::limits::MAX_BATCH_BYTES;
use kiravale_types::{
    Block, BlockInputs, ChainState, Digest, EntryKind, ValidatorSet, View, VoteKind,
};

use super::Bft;
use crate::BftProposal;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness};
use crate::voter::Attachment;

impl Bft {
    pub(super) fn poll_proposer(&mut self, context: &mut Context) {
        let is_proposer =
            self.current.is_open || self.current.leader == Some(context.env.config.own_index);
        if !is_proposer
            || !context.voter.can_cast(VoteKind::Propose, self.epoch, self.current.view.0)
        {
            return;
        }
        if let Some((id, parent_view)) = self.current.build {
            self.current.progressed_at = context.env.get_time();
            match context.chain.tree.get_own_block(id) {
                Ok(block) => {
                    return self.send_proposal(
                        context,
                        parent_view,
                        block.header.compute_hash(),
                        Some(block),
                    );
                }
                Err(NotReady::Pending) => return,
                Err(NotReady::Invalid) => self.current.build = None,
            }
        }
        if let Some(pending_since) = self.current.pending_since
            && context.env.is_due(self.propose_at)
            && let Ok(parent_view) =
                self.certificates.find_parent_view(&mut context.env, self.current.view)
            && let Ok((parent, inputs)) = self.select_inputs(context, parent_view)
        {
            let Context { env, lanes, chain, .. } = context;
            if inputs.tips.is_empty() && inputs.system_entry.is_none() {
                // The parent's finalization is usually on its way, and makes an empty view needless.
                let delay = env.peers.get_quorum_round_trip() + 5 * env.peers.get_pacing_interval();
                if self.current.is_open || env.is_due(pending_since + delay) {
                    env.count_branch("proposal_empty");
                    self.send_proposal(context, parent_view, parent.head, None);
                }
                return;
            }
            let timestamp = env.now.wall.max(parent.header.timestamp);
            let id =
                chain.tree.start_own_build(env, lanes, &parent, (self.epoch, timestamp), inputs);
            self.current.build = id.map(|id| (id, parent_view));
            self.propose_at = env.get_time() + env.peers.get_pacing_interval();
        }
    }

    /// Returns the state to extend, and the inputs of the block.
    fn select_inputs(
        &mut self,
        context: &mut Context,
        parent_view: View,
    ) -> Readiness<(Arc<ChainState>, BlockInputs)> {
        let mut inputs = BlockInputs::default();
        let parent = if let Some(parent) = self.resolve_parent_state(context, parent_view)? {
            if self.is_chain_closed(context, &parent) {
                return Ok((parent, inputs));
            }
            inputs.failed_leader = self.get_failed_leader(parent_view, &parent);
            // A seal is alone in its block, so after a failure, batches that have waited long go first.
            let Context { env, lanes, switch_policy, .. } = &*context;
            let is_batch_late = self.current.is_open
                && lanes.get_oldest_pending_time(&parent.cut).is_some_and(|since| {
                    since + env.peers.get_progress_timeout() / 2 < env.get_time()
                });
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
            parent
        };
        // Every validator builds its own block and the winner's in an open view, so those are small.
        let max_lane_bytes = if self.current.is_open {
            MAX_BATCH_BYTES
        } else {
            context.env.config.lane_quota_bytes
        };
        inputs.tips = context.lanes.select_available_tips(&context.env, &parent, max_lane_bytes);
        Ok((parent, inputs))
    }

    fn send_proposal(
        &mut self,
        context: &mut Context,
        parent_view: View,
        head: Digest,
        block: Option<Arc<Block>>,
    ) {
        let Context { env, voter, .. } = context;
        let input = self.get_vrf_input(self.current.view);
        let vrf_proof = self.current.is_open.then(|| env.prove_vrf(&input));
        let digest = BftProposal::compute_digest(parent_view, head, block.is_some(), vrf_proof);
        let attachment = Attachment::Proposal { parent_view, head, block, vrf_proof };
        voter.cast(env, self.build_vote(VoteKind::Propose, digest), attachment);
    }
}
