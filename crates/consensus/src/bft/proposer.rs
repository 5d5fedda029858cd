//! B1, B6, B8, B9, H1: this validator's proposals.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{
    Block, BlockInputs, ChainState, Digest, EntryKind, ValidatorSet, View, VoteKind,
};

use super::views::get_batch_deadline;
use super::{Bft, MAX_PIPELINE_DEPTH};
use crate::BuildId;
use crate::instance::Context;
use crate::policy::PROCESSING_MARGIN;
use crate::readiness::{NotReady, Readiness, require_condition};
use crate::switch_policy::build_set_change;

/// A block that this validator will propose.
#[derive(Clone, Copy)]
pub(super) struct OwnBuild {
    id: BuildId,
    parent_view: View,
    view: View,
    /// See [`Bft::find_early_parent`].
    is_early: bool,
}

impl Bft {
    pub(super) fn poll_proposer(&mut self, context: &mut Context) {
        if let Some(parent) = self.find_early_parent(context) {
            return self.poll_early_proposal(context, parent);
        }
        self.build.take_if(|own| own.is_early && self.current.is_open);
        let view = self.get_voting_view(context);
        let is_proposer = context.voter.can_cast(VoteKind::Propose, self.epoch, view.0)
            && view.0 - self.current.view.0 <= MAX_PIPELINE_DEPTH
            && (self.current.is_open
                || (self.current.leader == Some(context.env.config.own_index)
                    && !context.env.is_stopping));
        if !is_proposer {
            return;
        }
        if let Some(OwnBuild { id, parent_view, .. }) = self.build.filter(|own| own.view == view) {
            if view == self.current.view {
                self.current.progressed_at = context.env.get_time();
            }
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

    /// B9: the next leader starts its term once it has voted in the last view of the current one, so that
    /// voters hold its proposals when they get that view's notarization. It returns the view and state to
    /// extend, until the own votes have reached those proposals.
    fn find_early_parent(&self, context: &Context) -> Option<(View, Arc<ChainState>)> {
        let (Context { env, chain, voter, .. }, current) = (context, self.current.view);
        if self.current.is_open
            || env.is_stopping
            || voter.has_binding_nullify_vote(self.epoch, current)
        {
            return None;
        }
        let last_view = self.terms.get_last_view(current);
        let last_vote = self.get_last_notarize_vote(context).filter(|it| it.round == last_view.0);
        let (leader, (view, head)) = match last_vote {
            Some(vote) => {
                let state = chain.tree.get_state(&vote.digest)?;
                let proposal = self.early_proposal.filter(|&(view, _)| view > last_view);
                let leader = self.schedule.find_live_leader(&env.peers, state, last_view.next());
                (leader, proposal.unwrap_or((last_view, vote.digest)))
            }
            None => {
                let views = self.get_voting_view(context)..last_view;
                (self.current.leader?, self.early_proposal.filter(|it| views.contains(&it.0))?)
            }
        };
        // The next view is open if work is overdue by then (B6), and this validator could not join its draw.
        let is_on_time =
            get_batch_deadline(context, self.get_notarized_state(context), Duration::ZERO)
                .is_none_or(|it| env.get_time() + env.timing.quorum_round_trip < it);
        let is_permitted = leader == env.config.own_index
            && is_on_time
            && view < self.terms.get_last_view(last_view.next())
            && view.0 - current.0 < MAX_PIPELINE_DEPTH
            && voter.can_cast(VoteKind::Propose, self.epoch, view.next().0);
        Some((view, chain.tree.get_state(&head).filter(|_| is_permitted)?.clone()))
    }

    fn poll_early_proposal(
        &mut self,
        context: &mut Context,
        (parent_view, parent): (View, Arc<ChainState>),
    ) {
        let view = parent_view.next();
        if let Some(build) = self.build.filter(|own| own.view == view) {
            if let Ok(block) = context.chain.tree.get_own_block(build.id) {
                let head = block.header.compute_hash();
                context.env.count_branch("proposal_early");
                context.env.request_poll();
                self.early_proposal = Some((view, head));
                self.send_proposal(context, (parent_view, view), head, Some(block));
            }
            return;
        }
        // Only `select_inputs` proposes a seal.
        let is_seal_next = context.switch_policy.can_seal || parent.registry.is_set_change_due();
        if is_seal_next
            || self.is_chain_closed(context, &parent)
            || !context.env.is_due(self.propose_at)
        {
            return;
        }
        let Context { env, lanes, chain, .. } = context;
        let inputs = BlockInputs {
            tips: lanes.select_received_tips(env, &parent),
            ..BlockInputs::default()
        };
        if !inputs.tips.is_empty() {
            let time = (self.epoch, env.choose_timestamp(parent.header.timestamp));
            let id = chain.tree.start_own_build(env, lanes, &parent, time, inputs);
            self.build = id.map(|id| OwnBuild { id, parent_view, view, is_early: true });
            self.propose_at = env.get_time() + env.timing.block_interval;
        }
    }

    fn start_proposal(&mut self, context: &mut Context, view: View) -> Readiness<()> {
        require_condition(!self.current.is_open || self.current.pending_since.is_some())?;
        let parent_view = if view == self.current.view {
            self.certificates.find_parent_view(context, view)?
        } else {
            View(view.0 - 1)
        };
        let (parent, inputs) = self.select_inputs(context, (parent_view, view))?;
        let are_views_failing = self.are_views_failing(context);
        let Context { env, lanes, chain, .. } = context;
        if inputs.tips.is_empty() && inputs.system_entry.is_none() {
            // The parent's finalization is usually on its way, and makes an empty view needless.
            let delay = env.timing.quorum_round_trip + PROCESSING_MARGIN;
            let pending_since = self.current.pending_since.filter(|_| view == self.current.view);
            if pending_since.is_some_and(|since| self.current.is_open || env.is_due(since + delay))
            {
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
        let interval = env.timing.block_interval
            * u32::from(!parent.registry.is_set_change_due() || !is_handover);
        let id = chain.tree.start_own_build(env, lanes, &parent, (self.epoch, timestamp), inputs);
        self.build = id.map(|id| OwnBuild { id, parent_view, view, is_early: false });
        self.propose_at = env.get_time() + interval;
        Ok(())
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
            inputs.failed_leader = self.get_failed_leader((parent_view, view), &parent);
            // A seal is alone in its block, so after a failure, batches that have waited long go first.
            let Context { env, lanes, switch_policy, .. } = &*context;
            let is_batch_late = self.current.is_open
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
            let (_, parent) =
                handover_state.resolve_init_state(context, &handover, ValidatorSet::default())?;
            if !self.current.is_open {
                context.env.count_branch("handover_by_sequencer");
            }
            inputs.system_entry =
                Some(context.env.sign_epoch_entry(EntryKind::Handover, self.epoch, &handover));
            if self.are_views_failing(context) {
                return Ok((parent, inputs));
            }
            parent
        };
        inputs.tips = if self.current.is_open {
            context.lanes.select_available_tips(
                &context.env,
                &parent,
                self.timeouts.has_open_view_failed(),
            )
        } else {
            context.lanes.select_received_tips(&context.env, &parent)
        };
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
        let input = self.get_vrf_input(view);
        let vrf_proof = self.current.is_open.then(|| env.prove_vrf(&input));
        voter.sign_proposal(env, self.epoch, (parent_view, view), (head, block), vrf_proof);
    }
}
