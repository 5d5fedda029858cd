//! Sends validator-set changes on open streams, whose metadata was sent in an earlier set.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use kiravale_types::encoding::encode;
use tonic::{Result, Status};

use crate::api::Handlers;
use crate::api::governance::MAX_CHANGE_COUNT;

/// Stores in the field `get_field` of each response the changes since the previous one. The ledger
/// takes no block of a set before the membership has it, so a change precedes its heads.
pub(super) fn attach_set_changes<T: Send + 'static>(
    handlers: &Arc<Handlers>,
    responses: impl Stream<Item = Result<T>> + Send + 'static,
    get_field: fn(&mut T) -> &mut Vec<Bytes>,
) -> BoxStream<'static, Result<T>> {
    let membership = handlers.context.membership.clone();
    let mut sent_number = membership.borrow().committee.get_number();
    let mut attach_changes = move |mut response| {
        let committee = &membership.borrow().committee;
        let changes = committee.get_changes_after(sent_number);
        if changes.len() > MAX_CHANGE_COUNT {
            return Err(Status::unavailable("the validator set has changed"));
        }
        sent_number = committee.get_number();
        *get_field(&mut response) = changes.iter().map(|change| encode(change).into()).collect();
        Ok(response)
    };
    responses.and_then(move |response| std::future::ready(attach_changes(response))).boxed()
}
