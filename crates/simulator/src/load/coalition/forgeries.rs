//! The messages that a colluder signs beside those of its core.

use std::sync::Arc;

use kiravale_consensus::{BftProposal, Message, TermLength};
use kiravale_types::{Digest, ValidatorIndex, View, Vote, VoteKind};

use super::{Actor, Effect, Forgery, Item};
use crate::load::Environment;

impl Environment {
    /// Returns what `actor` sends to `peer` instead of `item`, and what it sends after that.
    pub(super) fn forge_items(
        &mut self,
        actor: Actor,
        peer: ValidatorIndex,
        item: &Item,
    ) -> (Item, Option<Item>) {
        let Item::Message(message) = item else { return (item.clone(), None) };
        let is_active = |forgery| {
            self.coalition.iter_effects(actor, peer).any(|it| *it == Effect::Forge(forgery))
        };
        let sign_vote = |vote| self.consortium.sign(vote, actor.validator);
        let Some(vote) = message.get_vote().filter(|vote| vote.signer == actor.validator) else {
            return (item.clone(), None);
        };
        let replacement = match &**message {
            Message::Vote(_)
                if vote.body.kind == VoteKind::Notarize && is_active(Forgery::HeaderVote) =>
            {
                Message::Vote(sign_vote(Vote { kind: VoteKind::Header, ..vote.body })).into()
            }
            Message::BftProposal(proposal) if is_active(Forgery::FailedLeader) => {
                let mut proposal = BftProposal::clone(proposal);
                if let Some(block) = proposal.block.as_mut().map(Arc::make_mut) {
                    block.inputs.failed_leader = self.coalition.honest.first().copied();
                    block.header.inputs_digest = block.inputs.compute_digest();
                    proposal.head = block.header.compute_hash();
                }
                let digest = BftProposal::compute_digest(
                    proposal.parent_view,
                    proposal.head,
                    proposal.block.is_some(),
                    None,
                );
                proposal.vote = sign_vote(Vote { digest, ..vote.body });
                Message::BftProposal(proposal.into()).into()
            }
            _ => message.clone(),
        };
        let term = (vote.body.epoch, TermLength::DEFAULT.get_term(View(vote.body.round)));
        let is_resigning = matches!(vote.body.kind, VoteKind::Notarize | VoteKind::Header)
            && is_active(Forgery::Resignation)
            && self.coalition.resigned_terms.insert((actor.validator, peer), term) != Some(term);
        let nullify = Vote { kind: VoteKind::Nullify, digest: Digest::ZERO, ..vote.body };
        let resignation = is_resigning.then(|| Message::Vote(sign_vote(nullify)).into());
        (Item::Message(replacement), resignation.map(Item::Message))
    }
}
