//! Proposes nothing in BFT mode. Where an empty proposal is impossible, as sequencer and in a
//! handover (H1), it censors every other lane.

use kiravale_types::EntryKind;

use super::censor::Censor;
use super::{Context, Strategy};
use crate::{Action, Config, Event, Message, Status};

pub(super) struct ProposeEmpty {
    censor: Censor,
}

impl ProposeEmpty {
    pub(super) fn new(config: &Config) -> Self {
        let peers = config.committee.iter_validators().filter(|&peer| peer != config.own_index);
        Self { censor: Censor::new(peers.collect()) }
    }
}

impl Strategy for ProposeEmpty {
    fn filter_event(&mut self, event: Event, context: &mut Context) -> Option<Event> {
        self.censor.filter_event(event, context)
    }

    fn filter_action(&mut self, action: Action, context: &mut Context) {
        if let Action::Send(recipient, message @ Message::BftProposal(proposal)) = &action
            && context.is_own_proposal(message)
            && let Some(block) = &proposal.block
            && block.inputs.system_entry.iter().all(|entry| entry.get_kind() != EntryKind::Handover)
        {
            context.send(*recipient, context.sign_bft_variant(proposal, block.header.parent, None));
        } else {
            self.censor.filter_action(action, context);
        }
    }

    fn poll(&mut self, status: &Status, context: &mut Context) {
        self.censor.poll(status, context);
    }
}
