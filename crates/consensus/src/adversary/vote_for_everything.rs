//! Splits the vote as a proposer, and joins every vote that it sees, so that each side of a
//! conflict gets as close to a quorum as possible.

use std::collections::VecDeque;

use kiravale_types::{Vote, VoteKind};

use super::rebuilder::push_bounded;
use super::split_vote::SplitVote;
use super::{Context, Strategy};
use crate::{Action, Attestation, Event, Message, Recipient, Status};

const MAX_SIGNED_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct VoteForEverything {
    split_vote: SplitVote,
    /// Ends the exchange of one vote between two such validators.
    signed: VecDeque<Vote>,
}

impl VoteForEverything {
    fn broadcast_vote(&mut self, vote: Vote, context: &mut Context) {
        if !self.signed.contains(&vote) {
            push_bounded(&mut self.signed, vote, MAX_SIGNED_COUNT);
            context.send(Recipient::All, Message::Vote(context.sign(vote)));
            if vote.kind == VoteKind::Header {
                let attestation = context.sign(Attestation::from_vote(&vote));
                context.send(Recipient::All, Message::Attestation(attestation));
            }
        }
    }
}

impl Strategy for VoteForEverything {
    fn filter_event(&mut self, event: Event, context: &mut Context) -> Option<Event> {
        if let Event::Message(_, Message::Vote(signed)) = &event {
            let kinds: &[VoteKind] = match signed.body.kind {
                VoteKind::Accept | VoteKind::Commit => &[VoteKind::Accept, VoteKind::Commit],
                VoteKind::Header => &[VoteKind::Header, VoteKind::Finalize],
                VoteKind::Notarize | VoteKind::Finalize => {
                    &[VoteKind::Notarize, VoteKind::Finalize]
                }
                VoteKind::Nullify => &[VoteKind::Nullify],
                VoteKind::Abort | VoteKind::Propose => &[],
            };
            for &kind in kinds {
                self.broadcast_vote(Vote { kind, ..signed.body }, context);
            }
        }
        self.split_vote.filter_event(event, context)
    }

    fn filter_action(&mut self, action: Action, context: &mut Context) {
        self.split_vote.filter_action(action, context);
    }

    fn poll(&mut self, status: &Status, context: &mut Context) {
        self.split_vote.poll(status, context);
    }
}
