//! What a row depends on beyond the order of its chain.

use std::sync::Arc;

use tokio::sync::oneshot;

use super::BatchOrder;
use super::chain::Chain;
use super::row_links::RecordedLink;
use super::updates::{UpdateCall, UpdateResult};
use crate::Record;
use crate::outcome::Outcome;

/// What an entry must await before it is signed.
#[derive(Default)]
pub(crate) struct Prerequisites {
    /// The outcomes of earlier entries of its chain. A failure of those removes it from the chain.
    pub(super) earlier_outcomes: Vec<oneshot::Receiver<Outcome>>,
    /// The result of the row that its `after` names: see [`super::PendingRow`].
    pub(super) named_row: Option<RecordedLink>,
    /// The rows that are not in its chain.
    rows: RowPredecessors,
}

/// The rows that precede an update in its streams, and the one that its `after` names.
#[derive(Default)]
pub(crate) struct RowPredecessors {
    competitors: Vec<Arc<UpdateCall>>,
    bases: Vec<Arc<UpdateCall>>,
    pub(super) named_row: Option<RecordedLink>,
    /// Whether the row that its `after` names had failed when its call began.
    pub(super) is_refused: bool,
}

impl Prerequisites {
    pub fn is_empty(&self) -> bool {
        self.earlier_outcomes.is_empty()
            && self.named_row.is_none()
            && self.rows.competitors.is_empty()
            && self.rows.bases.is_empty()
    }

    /// Returns whether the entry may be signed.
    pub async fn await_admission(self) -> bool {
        for outcome in self.earlier_outcomes {
            _ = outcome.await;
        }
        if let Some(recorded_link) = self.named_row
            && recorded_link.await.is_none()
        {
            return false;
        }
        self.rows.await_results().await
    }

    /// Adds those of `rows` that are no entries of `chain`.
    pub(super) fn set_rows(&mut self, rows: &RowPredecessors, chain: Option<&Chain>) {
        let select_calls = |calls: &[Arc<UpdateCall>]| {
            let is_implied = |number| chain.is_some_and(|it| it.contains_entry(number));
            calls.iter().filter(|it| !is_implied(it.number)).cloned().collect()
        };
        self.rows = RowPredecessors {
            competitors: select_calls(&rows.competitors),
            bases: select_calls(&rows.bases),
            ..RowPredecessors::default()
        };
    }
}

impl RowPredecessors {
    pub(super) fn find_rows(order: &BatchOrder, record: &Record) -> Self {
        let mut rows = Self::default();
        for predecessors in record.streams.iter().map(|it| order.find_predecessors(it)) {
            rows.competitors.extend(predecessors.competitor);
            rows.bases.extend(predecessors.base);
        }
        rows
    }

    /// Waits for all of them, and returns whether the ledger holds the content of each that the update builds on.
    pub async fn await_results(&self) -> bool {
        for competitor in &self.competitors {
            competitor.result.clone().await;
        }
        let mut has_bases = !self.is_refused;
        if let Some(recorded_link) = self.named_row.clone() {
            has_bases &= recorded_link.await.is_some();
        }
        for base in &self.bases {
            has_bases &= matches!(base.result.clone().await, UpdateResult::Recorded(_));
        }
        has_bases
    }
}
