//! The link of a row to the pending row of another trade that its `after` names.
//!
//! The plain id would also match a later copy of that row, so the successor could commit after it was reported
//! as not recorded. A link matches only the request that this client has signed (see `chain`).

use std::sync::Arc;

use kiravale_types::RequestId;
use tokio::sync::oneshot;

use super::{ChainKey, Chains, EntryGuard, Prerequisites, State};
use crate::Error;

/// A row that was started earlier, and has no result yet.
pub struct PendingRow {
    /// It differs from that of the successor.
    pub trade_id: String,
    /// Receives [`kiravale_types::Request::compute_link`] of its record, if the successor may follow that. If
    /// the sender is dropped, the successor fails.
    pub recorded_link: oneshot::Receiver<RequestId>,
}

impl Chains {
    /// Replaces the `after` of the new `entry`, which names `row`. If no link to that is possible, the entry
    /// awaits its result.
    pub(super) fn link_row(
        self: &Arc<Self>,
        State { chains, .. }: &mut State,
        (entry, prerequisites): &mut (EntryGuard, Prerequisites),
        after: RequestId,
        row: PendingRow,
    ) {
        let predecessors = chains.get(&ChainKey::Trade(row.trade_id.into()));
        let link = predecessors.and_then(|it| it.find_unique_link(after));
        let (key, number) = (entry.key.clone(), entry.number);
        chains.get_mut(&key).expect("it has the entry").set_unique_after(number, link);
        let Some(link) = link else { return prerequisites.named_row = Some(row.recorded_link) };
        let chains = self.clone();
        self.runtime.spawn(async move {
            let recorded_link = row.recorded_link.await.ok();
            chains.update_chain(&key, |chain| match recorded_link {
                None => chain.complete_entry(number, Err(Error::PredecessorFailed)),
                Some(_) if recorded_link == link.after => {}
                Some(_) => chain.break_link(number),
            });
        });
    }
}
