//! Forks its lane: half of the validators receive a second chain of batches with the same sequence
//! numbers and requests (L2).

use std::collections::VecDeque;

use kiravale_types::{Batch, BatchHeader, BatchId, Digest};

use super::rebuilder::push_bounded;
use super::{Context, Strategy};
use crate::dissemination::flow::sign_route;
use crate::{Action, Recipient, RelayHeader, Route};

const MAX_VARIANT_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct EquivocateLane {
    /// The id of each original batch, and its variant.
    variants: VecDeque<(BatchId, Batch)>,
}

impl EquivocateLane {
    fn find_variant(&self, id: &BatchId) -> Option<&Batch> {
        self.variants.iter().find(|(original, _)| original == id).map(|(_, variant)| variant)
    }

    fn sign_variant(&mut self, batch: &Batch, context: &Context) -> Batch {
        let id @ BatchId { incarnation, sequence, digest, .. } = *batch.get_id();
        let owner = context.config.get_member_id();
        let parent = batch.get_parent_id().map_or(Digest::ZERO, |parent| {
            self.find_variant(&parent).map_or(parent.digest, |variant| variant.get_id().digest)
        });
        let header = BatchHeader { owner, incarnation, sequence, parent, clearance_head: digest };
        let variant = context.config.sign_batch(header, batch.get_requests());
        push_bounded(&mut self.variants, (id, variant.clone()), MAX_VARIANT_COUNT);
        variant
    }
}

impl Strategy for EquivocateLane {
    fn filter_action(&mut self, action: Action, context: &mut Context) {
        match action {
            Action::SendBatch(recipient, batch, route, slack)
                if batch.get_id().owner == context.config.own_index =>
            {
                let variant = self.find_variant(batch.get_id()).cloned();
                let variant = variant.unwrap_or_else(|| self.sign_variant(&batch, context));
                for peer in context.list_peers(recipient) {
                    let batch = if context.is_in_first_half(peer) { &batch } else { &variant };
                    let route = match route {
                        Route::Relay(RelayHeader { recipients, .. }) => {
                            sign_route(&context.config, *batch.get_id(), peer, recipients)
                        }
                        route => route,
                    };
                    context.emit(Action::SendBatch(
                        Recipient::One(peer),
                        batch.clone(),
                        route,
                        slack,
                    ));
                }
            }
            action => context.emit(action),
        }
    }
}
