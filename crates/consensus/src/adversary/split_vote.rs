//! Proposes two valid blocks that differ in their timestamps, each to half of the validators. A
//! sequencer maintains two chains. An empty proposal has no variant and reaches one half only.

use std::time::Duration;

use kiravale_types::BlockDraft;

use super::rebuilder::{Rebuilder, Rebuilt};
use super::{Context, Strategy};
use crate::{Action, Event, Recipient, Status};

#[derive(Default)]
pub(super) struct SplitVote {
    rebuilder: Rebuilder,
}

impl Strategy for SplitVote {
    fn filter_event(&mut self, event: Event, _context: &mut Context) -> Option<Event> {
        self.rebuilder.observe_event(&event);
        Some(event)
    }

    fn filter_action(&mut self, action: Action, context: &mut Context) {
        self.rebuilder.intercept_proposals(action, context, |_| true);
    }

    fn poll(&mut self, _status: &Status, context: &mut Context) {
        while let Some(rebuilt) = self.rebuilder.poll_rebuilt(context, advance_timestamp) {
            let Rebuilt { recipient, original, variant } = rebuilt;
            for peer in context.list_peers(recipient) {
                if context.is_in_first_half(peer) {
                    context.send(Recipient::One(peer), original.clone());
                } else if let Some(variant) = &variant {
                    context.send(Recipient::One(peer), variant.clone());
                }
            }
        }
    }
}

fn advance_timestamp(draft: &mut BlockDraft) {
    draft.timestamp = draft.timestamp.saturating_add(Duration::from_millis(1));
}
