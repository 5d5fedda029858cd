//! The link of a row to the pending row that its `after` names.
//!
//! The plain id would also match a later copy of that row, so the successor could commit after it was reported
//! as not recorded. A link matches only the request that this client has signed (see `chain`).
//!
//! An update *diverges* if it is recorded although a row that it builds on is not. No update may build on it.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use kiravale_types::RequestId;
use tokio::sync::oneshot;

use super::{ChainKey, Chains, EntryGuard, Prerequisites, State};
use crate::{Error, Record};

/// A row that was started earlier, and has no result yet.
pub struct PendingRow {
    /// It may be that of the successor.
    pub trade_id: String,
    /// Whether the successor's id has a record, so that it needs no link.
    pub is_successor_recorded: bool,
    /// Receives [`kiravale_types::Request::compute_link`] of its record, if the successor may follow that. If
    /// the sender is dropped, the successor fails.
    pub recorded_link: oneshot::Receiver<RequestId>,
}

/// The link to the record of a [`PendingRow`], or `None` if the successor must fail.
pub(super) type RecordedLink = Shared<BoxFuture<'static, Option<RequestId>>>;

impl Chains {
    /// Returns the result of `recorded_link` for the successor `record`.
    pub(super) fn await_recorded_link(
        self: &Arc<Self>,
        record: &Record,
        recorded_link: oneshot::Receiver<RequestId>,
    ) -> RecordedLink {
        let source_id = record.after.filter(|_| !record.streams.is_empty());
        let chains = Arc::downgrade(self);
        let link = async move {
            let (link, chains) = (recorded_link.await.ok()?, chains.upgrade()?);
            let diverged_ids = &chains.state.lock().diverged_row_ids;
            source_id.is_none_or(|id| !diverged_ids.contains(&id)).then_some(link)
        };
        link.boxed().shared()
    }

    /// Makes the new `entry` of `record` follow the row of `trade_id` that its `after` names. If it needs a link
    /// and none is possible, it awaits the result of that row.
    pub(super) fn link_row(
        self: &Arc<Self>,
        State { chains, .. }: &mut State,
        (entry, prerequisites): &mut (EntryGuard, Prerequisites),
        record: &Record,
        (trade_id, is_recorded, recorded_link): (String, bool, RecordedLink),
    ) {
        let Some(after) = record.after else { return };
        let (key, number) = (entry.key.clone(), entry.number);
        let predecessors = chains.get(&ChainKey::Trade(trade_id.into()));
        let mut link = predecessors.and_then(|it| it.find_unique_link(after));
        let chain = chains.get_mut(&key).expect("it has the entry");
        if is_recorded || chain.is_pending(&after) {
            link = None;
        } else {
            chain.set_unique_after(number, link);
            if link.is_none() {
                return prerequisites.named_row = Some(recorded_link);
            }
        }
        if !record.streams.is_empty() {
            chain.await_confirmation(number, after);
        }
        let chains = self.clone();
        self.runtime.spawn(async move {
            let recorded_link = recorded_link.await;
            chains.update_chain(&key, |chain| {
                if recorded_link.is_none() {
                    return chain.complete_entry(number, Err(Error::PredecessorFailed));
                }
                chain.confirm_entry(number);
                if link.is_some_and(|it| it.after != recorded_link) {
                    chain.break_link(number);
                }
            });
        });
    }

    /// Makes each later update fail whose `after` is the row `request_id`.
    pub fn add_diverged_row(&self, request_id: RequestId) {
        self.state.lock().diverged_row_ids.insert(request_id);
    }
}
