//! Sends validator-set changes on open streams, whose metadata was sent in an earlier set.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use kiravale_proto::SET_CHANGES_HEADER;
use kiravale_types::encoding::encode;
use tonic::{Request, Result};

use crate::api::Handlers;
use crate::api::governance::MAX_CHANGE_COUNT;
use crate::api::reads::ReadError;

pub(super) fn accepts_set_changes<T>(call: &Request<T>) -> bool {
    call.metadata().get(SET_CHANGES_HEADER).is_some_and(|value| value == "1")
}

/// Stores in the field `get_field` of each response the changes since the previous one. The ledger
/// takes no block of a set before the membership has it, so a change precedes its heads.
///
/// Without `accepts_changes` the stream ends instead, because its caller could verify nothing more.
pub(super) fn attach_set_changes<T: Send + 'static>(
    handlers: &Arc<Handlers>,
    accepts_changes: bool,
    responses: impl Stream<Item = Result<T>> + Send + 'static,
    get_field: fn(&mut T) -> &mut Vec<Bytes>,
) -> BoxStream<'static, Result<T>> {
    let membership = handlers.context.membership.clone();
    let mut sent_number = membership.borrow().committee.get_number();
    let mut attach_changes = move |mut response| {
        let committee = &membership.borrow().committee;
        let changes = committee.get_changes_after(sent_number);
        if changes.len() > if accepts_changes { MAX_CHANGE_COUNT } else { 0 } {
            return Err(ReadError::SetChanged.into());
        }
        sent_number = committee.get_number();
        *get_field(&mut response) = changes.iter().map(|change| encode(change).into()).collect();
        Ok(response)
    };
    responses.and_then(move |response| std::future::ready(attach_changes(response))).boxed()
}
