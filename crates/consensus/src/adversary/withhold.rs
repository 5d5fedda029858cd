//! Sends proposals and batches to some validators only, so that the others must fetch them (L3).

use kiravale_types::ValidatorIndex;

use super::{Context, Strategy};
use crate::{Action, Message, Recipient};

pub(super) struct Withhold {
    served_validators: Vec<ValidatorIndex>,
}

impl Withhold {
    pub(super) fn new(served_validators: Vec<ValidatorIndex>) -> Self {
        Self { served_validators }
    }

    fn restrict(&self, recipient: Recipient, context: &Context) -> Vec<Recipient> {
        let peers = context.list_peers(recipient).into_iter();
        peers.filter(|peer| self.served_validators.contains(peer)).map(Recipient::One).collect()
    }
}

impl Strategy for Withhold {
    fn filter_action(&mut self, action: Action, context: &mut Context) {
        match action {
            Action::Send(
                recipient,
                message @ (Message::OptimisticProposal(_)
                | Message::BftProposal(_)
                | Message::Block(_)),
            ) => {
                for recipient in self.restrict(recipient, context) {
                    context.send(recipient, message.clone());
                }
            }
            Action::SendBatch(recipient, batch, route, slack) => {
                for recipient in self.restrict(recipient, context) {
                    context.emit(Action::SendBatch(recipient, batch.clone(), route, slack));
                }
            }
            action => context.emit(action),
        }
    }
}
