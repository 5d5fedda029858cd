//! Holds back a row whose `after` names a row of another trade that may still be refused.
//!
//! A refused row has no entry, so validators would let its successor wait until that expires. And a row that
//! was sent could commit later, once its `after` is recorded by other means, so it could not be reported as
//! not recorded. The rows that follow a held row in its trade or stream are held too, which keeps their order.

use std::collections::{HashMap, HashSet};

use kiravale_client::Record;
use kiravale_types::RequestId;

use super::row_states::RowState;

/// `T` is the caller's data of a row.
pub struct Admission<'a, T> {
    /// The `after` of every row.
    predecessor_ids: &'a HashSet<RequestId>,
    /// Those of `predecessor_ids` that are rows so far.
    predecessors: HashMap<RequestId, Predecessor>,
    /// The trade of each released row that may fail, until it has a result. It omits an id that has an
    /// entry: the certificate of such an update does not show that its base, and so its trade, has succeeded.
    fallible_rows: HashMap<RequestId, String>,
    /// After a failure, that may also hold for a row that a concurrent run has recorded.
    has_failure: bool,
    /// Whether a predecessor has got its result since the last [`Admission::release_rows`].
    is_release_due: bool,
    /// For each trade, the number of its rows that may fail or have failed.
    fallible_counts: HashMap<String, usize>,
    /// In file order.
    held_rows: Vec<(Record, RowState, T)>,
    held_trades: HashSet<String>,
    held_streams: HashSet<String>,
}

/// A row for its client.
pub struct AdmittedRow<T> {
    pub record: Record,
    /// Whether its `after` is not recorded, so that it must fail without being sent.
    pub is_refused: bool,
    pub data: T,
}

enum Predecessor {
    /// It is held, or may fail.
    Undecided {
        trade_id: String,
    },
    /// Its id has a record, or will have one unless the run fails.
    Recorded,
    Unrecorded,
}

impl<'a, T> Admission<'a, T> {
    pub fn new(predecessor_ids: &'a HashSet<RequestId>) -> Self {
        Self {
            predecessor_ids,
            predecessors: HashMap::new(),
            fallible_rows: HashMap::new(),
            has_failure: false,
            is_release_due: false,
            fallible_counts: HashMap::new(),
            held_rows: Vec::new(),
            held_trades: HashSet::new(),
            held_streams: HashSet::new(),
        }
    }

    /// Takes the next row of the file, and returns it unless it is held.
    pub fn admit_row(
        &mut self,
        record: Record,
        state: RowState,
        data: T,
    ) -> Option<AdmittedRow<T>> {
        if self.predecessor_ids.is_empty() {
            return Some(AdmittedRow { record, is_refused: false, data });
        }
        let Record { request_id, trade_id, streams, .. } = &record;
        // A request whose id has an entry gets that, whatever its `after` is.
        let after = record.after.filter(|_| state == RowState::Absent);
        let predecessor = after.and_then(|id| self.predecessors.get(&id));
        // The client links the rows of one trade.
        let is_held = matches!(predecessor, Some(Predecessor::Undecided { trade_id: it }) if it != trade_id)
            || self.held_trades.contains(trade_id)
            || streams.iter().any(|it| self.held_streams.contains(&it.name));
        let is_refused = matches!(predecessor, Some(Predecessor::Unrecorded));
        let may_fail = !streams.is_empty()
            || state == RowState::Rejected
            || self.fallible_counts.contains_key(trade_id)
            || (after.is_some() && !matches!(predecessor, Some(Predecessor::Recorded)));
        if self.predecessor_ids.contains(request_id) {
            let predecessor = match state != RowState::Recorded && (is_held || may_fail) {
                true => Predecessor::Undecided { trade_id: trade_id.clone() },
                false => Predecessor::Recorded,
            };
            self.predecessors.insert(*request_id, predecessor);
        }
        if is_held {
            self.held_trades.insert(trade_id.clone());
            self.held_streams.extend(streams.iter().map(|it| it.name.clone()));
            self.held_rows.push((record, state, data));
            return None;
        }
        if may_fail {
            if state == RowState::Absent {
                self.fallible_rows.insert(*request_id, trade_id.clone());
            }
            *self.fallible_counts.entry(trade_id.clone()).or_default() += 1;
        }
        Some(AdmittedRow { record, is_refused, data })
    }

    /// Takes the result of the row with `request_id`. With `has_record`, its id has a record, and with `is_success`, that is the row's.
    pub fn complete_row(&mut self, request_id: RequestId, has_record: bool, is_success: bool) {
        self.has_failure |= !is_success;
        if let Some(trade_id) = self.fallible_rows.remove(&request_id).filter(|_| !self.has_failure)
        {
            let count =
                self.fallible_counts.get_mut(&trade_id).expect("it counts each fallible row");
            *count -= 1;
            if *count == 0 {
                self.fallible_counts.remove(&trade_id);
            }
        }
        let Some(predecessor @ Predecessor::Undecided { .. }) =
            self.predecessors.get_mut(&request_id)
        else {
            return;
        };
        *predecessor = if has_record { Predecessor::Recorded } else { Predecessor::Unrecorded };
        self.is_release_due = true;
    }

    /// Returns the held rows that are now admitted. It visits all of them, so call it once for many results.
    pub fn release_rows(&mut self) -> Vec<AdmittedRow<T>> {
        if !std::mem::take(&mut self.is_release_due) {
            return Vec::new();
        }
        self.held_trades.clear();
        self.held_streams.clear();
        let rows = std::mem::take(&mut self.held_rows).into_iter();
        rows.filter_map(|(record, state, data)| self.admit_row(record, state, data)).collect()
    }
}
