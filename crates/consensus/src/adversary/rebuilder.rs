//! Derives a second valid proposal from each of the validator's own, by a second build.

use std::collections::VecDeque;
use std::sync::Arc;

use kiravale_types::{Block, BlockDraft, BlockInputs, Digest, Vote};

use super::Context;
use crate::{Action, BuildId, Event, Message, OptimisticProposal, Recipient};

/// A proposal follows its build by one log sync, so only recent drafts are needed.
const MAX_DRAFT_COUNT: usize = 32;
const MAX_PROPOSAL_COUNT: usize = 512;

/// Builds variants one at a time, because each may be the parent of the next.
#[derive(Default)]
pub(super) struct Rebuilder {
    drafts: VecDeque<BlockDraft>,
    waiting: VecDeque<(Recipient, Message, Option<BlockDraft>)>,
    /// The build, the hash of the original block, and the inputs of the variant.
    running: Option<(BuildId, Digest, BlockInputs)>,
    /// By hash of the original block. `None` if the build failed.
    variants: VecDeque<(Digest, Option<Arc<Block>>)>,
}

/// A proposal and, unless it has no block or the build failed, its variant.
pub(super) struct Rebuilt {
    pub(super) recipient: Recipient,
    pub(super) original: Message,
    pub(super) variant: Option<Message>,
}

impl Rebuilder {
    pub(super) fn observe_event(&mut self, event: &Event) {
        if let Event::BlockBuilt(id, state) = event
            && let Some((_, original, inputs)) = self.running.take_if(|running| running.0 == *id)
        {
            let block =
                state.as_ref().map(|state| Arc::new(Block { header: state.header, inputs }));
            push_bounded(&mut self.variants, (original, block), MAX_PROPOSAL_COUNT);
        }
    }

    /// Queues the validator's own proposals for which `is_selected` holds, and emits the rest.
    pub(super) fn intercept_proposals(
        &mut self,
        action: Action,
        context: &mut Context,
        is_selected: impl Fn(&Message) -> bool,
    ) {
        if let Action::Build(_, draft) = &action {
            push_bounded(&mut self.drafts, draft.clone(), MAX_DRAFT_COUNT);
        }
        match action {
            Action::Send(recipient, message)
                if context.is_own_proposal(&message) && is_selected(&message) =>
            {
                let draft = get_block(&message).and_then(|block| self.find_draft(block));
                push_bounded(&mut self.waiting, (recipient, message, draft), MAX_PROPOSAL_COUNT);
            }
            action => context.emit(action),
        }
    }

    /// Returns the next finished proposal, or starts the build of its draft after `edit_draft`.
    pub(super) fn poll_rebuilt(
        &mut self,
        context: &mut Context,
        edit_draft: impl Fn(&mut BlockDraft),
    ) -> Option<Rebuilt> {
        if self.running.is_some() {
            return None;
        }
        let (recipient, original, draft) = self.waiting.pop_front()?;
        let hash = get_block(&original).map(|block| block.header.compute_hash());
        let variant = hash.and_then(|hash| self.find_variant(hash));
        if let (None, Some(hash), Some(mut draft)) = (&variant, hash, draft) {
            if let (Message::OptimisticProposal(_), Some(parent)) =
                (&original, self.find_variant(draft.parent))
            {
                draft.parent = parent.header.compute_hash();
            }
            edit_draft(&mut draft);
            let inputs = draft.inputs.clone();
            self.running = Some((context.start_build(draft), hash, inputs));
            self.waiting.push_front((recipient, original, None));
            return None;
        }
        let variant = variant.and_then(|block| sign_variant(&original, block, context));
        Some(Rebuilt { recipient, original, variant })
    }

    fn find_draft(&self, block: &Block) -> Option<BlockDraft> {
        let fields = (block.header.parent, block.header.timestamp, &block.inputs);
        let mut drafts = self.drafts.iter().rev();
        drafts.find(|draft| (draft.parent, draft.timestamp, &draft.inputs) == fields).cloned()
    }

    fn find_variant(&self, original: Digest) -> Option<Arc<Block>> {
        self.variants.iter().rev().find(|(hash, _)| *hash == original)?.1.clone()
    }
}

/// Returns the block that `message` proposes.
pub(super) fn get_block(message: &Message) -> Option<&Block> {
    match message {
        Message::OptimisticProposal(proposal) => Some(&proposal.block),
        Message::BftProposal(proposal) => proposal.block.as_deref(),
        _ => None,
    }
}

/// Appends `value`, and drops the oldest element if `queue` already has `limit` elements.
pub(super) fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, limit: usize) {
    if queue.len() >= limit {
        queue.pop_front();
    }
    queue.push_back(value);
}

fn sign_variant(original: &Message, block: Arc<Block>, context: &Context) -> Option<Message> {
    let digest = block.header.compute_hash();
    match original {
        Message::OptimisticProposal(proposal) => {
            let vote = context.sign(Vote { digest, ..proposal.vote.body });
            Some(Message::OptimisticProposal(OptimisticProposal { block, vote }))
        }
        Message::BftProposal(proposal) => {
            Some(context.sign_bft_variant(proposal, digest, Some(block)))
        }
        _ => None,
    }
}
