//! Omits some lanes from its proposals. A sequencer discards their batches on arrival, so that its
//! chain goes on. A BFT proposer needs them to vote, so it rebuilds its block without them.

use kiravale_types::{BlockDraft, Mode, ValidatorIndex};

use super::rebuilder::Rebuilder;
use super::{Context, Strategy};
use crate::{Action, Event, Message, Status};

pub(super) struct Censor {
    censored_validators: Vec<ValidatorIndex>,
    is_sequencer: bool,
    rebuilder: Rebuilder,
}

impl Censor {
    pub(super) fn new(censored_validators: Vec<ValidatorIndex>) -> Self {
        Self { censored_validators, is_sequencer: false, rebuilder: Rebuilder::default() }
    }
}

impl Strategy for Censor {
    fn filter_event(&mut self, event: Event, _context: &mut Context) -> Option<Event> {
        self.rebuilder.observe_event(&event);
        let is_censored = matches!(&event, Event::Batch(_, batch) | Event::RelayedBatch(_, batch, _)
            if self.is_sequencer && self.censored_validators.contains(&batch.get_id().owner));
        (!is_censored).then_some(event)
    }

    fn filter_action(&mut self, action: Action, context: &mut Context) {
        let is_bft = |message: &Message| matches!(message, Message::BftProposal(_));
        self.rebuilder.intercept_proposals(action, context, is_bft);
    }

    fn poll(&mut self, status: &Status, context: &mut Context) {
        self.is_sequencer = status.mode == Mode::Optimistic { sequencer: context.config.own_index };
        let remove_lanes = |draft: &mut BlockDraft| {
            draft.inputs.tips.retain(|tip| !self.censored_validators.contains(&tip.owner));
            draft.batches.retain(|batch| !self.censored_validators.contains(&batch.get_id().owner));
        };
        while let Some(rebuilt) = self.rebuilder.poll_rebuilt(context, remove_lanes) {
            context.send(rebuilt.recipient, rebuilt.variant.unwrap_or(rebuilt.original));
        }
    }
}
