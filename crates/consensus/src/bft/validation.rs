//! B1, B2, B5, B8, B9, H1: whether a proposal for the voting view may get a notarize vote.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use kiravale_types::encoding::decode;
use kiravale_types::governance::SetChange;
use kiravale_types::{
    BatchId, Block, ChainState, EntryKind, Handover, Seal, ValidatorIndex, ValidatorSet, View,
};

use super::Bft;
use crate::BftProposal;
use crate::instance::Context;
use crate::readiness::{NotReady, Readiness, require_condition};
use crate::switch_policy::{is_seal_valid, is_seed_valid};

/// B5: the margin, beyond two round trips, before an available batch counts as omitted.
const OMISSION_MARGIN: Duration = Duration::from_millis(300);

impl Bft {
    pub(super) fn check_proposal(
        &mut self,
        context: &mut Context,
        proposal: &BftProposal,
    ) -> Readiness<()> {
        let BftProposal { parent_view, head, ref block, vote, .. } = *proposal;
        let mut holders = self.certificates.get_notarize_votes().get_voters(vote.body.round);
        holders.insert(vote.signer);
        let view = View(vote.body.round);
        if view == self.current.view {
            self.certificates.check_parent_view(&mut context.env, parent_view, view, holders)?;
        } else {
            require_condition(parent_view.next() == view)?;
        }
        let parent = self.resolve_parent_state(context, parent_view)?;
        let Some(block) = block else {
            let parent = parent.filter(|parent| parent.head == head).ok_or(NotReady::Invalid)?;
            return self.check_omission(context, &parent, &[]);
        };
        let (parent, is_seal) = match parent {
            Some(parent) => {
                let failed_leader = self.get_failed_leader((parent_view, view), &parent);
                require_condition(
                    parent.epoch == self.epoch && block.inputs.failed_leader == failed_leader,
                )?;
                (parent, block.inputs.system_entry.is_some())
            }
            None => (self.check_handover(context, block, holders)?, false),
        };
        require_condition(block.header.parent == parent.head)?;
        require_condition(
            context.env.is_timestamp_current(block.header.timestamp, parent.header.timestamp),
        )?;
        if is_seal {
            // A lane could hold a Rejoin, which would be later than its validator's Match (S3).
            require_condition(block.inputs.tips.is_empty())?;
            check_seal(context, &parent, block, vote.signer)?;
        } else {
            self.check_omission(context, &parent, &block.inputs.tips)?;
        }
        let Context { env, lanes, chain, .. } = context;
        chain.tree.insert_block(env, head, block);
        chain.tree.resolve_block(env, lanes, head, holders, false).map(|_| ())
    }

    /// H1: returns the state that the handover in `block` must extend.
    fn check_handover(
        &mut self,
        context: &mut Context,
        block: &Block,
        holders: ValidatorSet,
    ) -> Readiness<Arc<ChainState>> {
        let handover = decode_system_entry::<Handover>(block, EntryKind::Handover)?;
        match (handover, &mut self.handover) {
            (Some(handover), Some(state)) if block.inputs.failed_leader.is_none() => {
                state.resolve_init_state(context, &handover, holders)
            }
            _ => Err(NotReady::Invalid),
        }
    }

    /// B5. The age counts up to the view's start, so a proposer's build time does not add to it.
    /// An open view is exempt (B6): voters that disagree about one proposal would split their votes.
    fn check_omission(
        &self,
        context: &mut Context,
        parent: &ChainState,
        tips: &[BatchId],
    ) -> Readiness<()> {
        let peers = &context.env.peers;
        let margin =
            2 * peers.get_quorum_round_trip() + 4 * peers.get_pacing_interval() + OMISSION_MARGIN;
        let available_at = self.current.entered_at.checked_sub(margin);
        let is_omitted = !self.current.is_open
            && !self.is_chain_closed(context, parent)
            && available_at.is_some_and(|time| {
                context.lanes.is_batch_omitted(&parent.cut, tips, time, peers.get_healthy())
            });
        if is_omitted {
            context.env.count_branch("proposal_omits_batch");
        }
        require_condition(!is_omitted)
    }
}

/// B8: the system entry of `block` must be a seal into optimistic mode or into the next set.
fn check_seal(
    context: &Context,
    parent: &ChainState,
    block: &Block,
    proposer: ValidatorIndex,
) -> Readiness<()> {
    if let Ok(Some(change)) = decode_system_entry::<SetChange>(block, EntryKind::SetChange) {
        return require_condition(is_seed_valid(
            context.env.get_committee(),
            parent,
            &change,
            proposer,
        ));
    }
    let seal = decode_system_entry::<Seal>(block, EntryKind::Seal)?.ok_or(NotReady::Invalid)?;
    require_condition(is_seal_valid(context, parent, block.header.timestamp, &seal, proposer))
}

/// Returns the payload of the block's system entry, which must be of `kind` if it is present.
fn decode_system_entry<T: BorshDeserialize>(
    block: &Block,
    kind: EntryKind,
) -> Readiness<Option<T>> {
    let Some(entry) = &block.inputs.system_entry else { return Ok(None) };
    require_condition(entry.get_kind() == kind)?;
    decode(entry.get_payload()).map(Some).map_err(|_| NotReady::Invalid)
}
