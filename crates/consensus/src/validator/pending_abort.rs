//! The messages of an aborted epoch that are still useful until its handover commits.

use kiravale_types::{AbortCause, Height, Mode, ValidatorIndex, VoteKind};

use crate::instance::Context;
use crate::tally::Tally;
use crate::{Message, OptimisticProposal};

pub(super) struct PendingAbort {
    pub cause: AbortCause,
    commit_votes: Tally,
    /// The highest block that has arrived since the abort. It limits those to one per height.
    proposed_height: Height,
}

impl PendingAbort {
    pub fn new(cause: AbortCause, commit_votes: Tally) -> Self {
        Self { cause, commit_votes, proposed_height: Height(0) }
    }

    pub fn handle_late_message(
        &mut self,
        Context { env, chain, .. }: &mut Context,
        from: ValidatorIndex,
        message: &Message,
    ) {
        if message.get_epoch() != Some(chain.get_committed().epoch) {
            return;
        }
        match message {
            // O3: blocks whose commit votes were sent before the abort need not wait for the handover.
            Message::Vote(vote) if vote.body.kind == VoteKind::Commit => {
                if chain.tree.is_within_depth(Height(vote.body.round))
                    && self.commit_votes.insert(vote)
                    && let quorum = env.get_committee().get_quorum()
                    && let Some(certificate) =
                        self.commit_votes.certify(env, vote.body.round, quorum)
                {
                    chain.insert_certificate(env, certificate);
                }
            }
            // H2: others may have accepted the block, and a fetch would delay the handover by a round trip.
            Message::OptimisticProposal(OptimisticProposal { block, .. })
                if chain.get_committed().mode == (Mode::Optimistic { sequencer: from })
                    && block.header.epoch == chain.get_committed().epoch
                    && block.header.height > self.proposed_height
                    && block.is_well_formed(env.get_committee()) =>
            {
                self.proposed_height = block.header.height;
                chain.tree.insert_block(env, block.header.compute_hash(), block);
            }
            _ => {}
        }
    }
}
