//! Decides when a row is sent whose `after` names a row that may still fail.
//!
//! A refused row has no entry, so validators would let its successor wait until that expires. And a row that
//! was sent with that id could commit later, once its `after` is recorded by other means, so it could not be
//! reported as not recorded. The successor is therefore linked to the pending request of that row, or else
//! held. The rows that follow a held row in its trade or stream are held too, which keeps their order.

use std::collections::{HashMap, HashSet};

use kiravale_client::{Error, PendingRow, Record};
use kiravale_types::{CommitCertificate, RequestId};
use tokio::sync::oneshot;

use super::row_states::RowState;

/// Further rows are linked across trades only once this many have their results. If another run records one of them first, each
/// later one takes a commit of its own, and must not expire meanwhile.
const MAX_LINK_COUNT: usize = 128;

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
    /// The rows without a result that are linked to another trade.
    linked_ids: HashSet<RequestId>,
    /// The rows that were linked since `linked_ids` was empty.
    link_count: usize,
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
    /// Its `after`, if it is linked to that.
    pub named_row: Option<PendingRow>,
    pub data: T,
}

enum Predecessor {
    /// It has no result yet.
    Undecided(UndecidedRow),
    Recorded,
    /// It has no streams, and its id has a record with other content. Only an update fails behind it.
    PlainConflict,
    Unrecorded,
}

struct UndecidedRow {
    trade_id: String,
    state: RowState,
    is_update: bool,
    is_held: bool,
    /// Whether its id has a record of any content, or will have one unless the run fails.
    gets_record: bool,
    /// For each linked row, whether it is an update, and the sender of its [`PendingRow::recorded_link`].
    successors: Vec<(bool, oneshot::Sender<RequestId>)>,
}

impl Predecessor {
    /// Returns whether a row may follow this one, unless that depends on a pending result.
    fn admits_successor(&self, is_update: bool) -> Option<bool> {
        match self {
            Self::Undecided(row) => {
                (row.gets_record && !row.is_update && !is_update).then_some(true)
            }
            Self::Recorded => Some(true),
            Self::PlainConflict => Some(!is_update),
            Self::Unrecorded => Some(false),
        }
    }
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
            linked_ids: HashSet::new(),
            link_count: 0,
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
            return Some(AdmittedRow { record, is_refused: false, named_row: None, data });
        }
        let Record { request_id, trade_id, streams, .. } = &record;
        let (is_update, is_absent) = (!streams.is_empty(), state == RowState::Absent);
        // A request whose id has an entry gets that, whatever its `after` is. But no row may build on a
        // recorded update whose `after` fails.
        let after = record.after.filter(|_| is_absent || is_update && state == RowState::Recorded);
        let predecessor = after.and_then(|id| self.predecessors.get_mut(&id));
        let is_admitted = predecessor.as_ref().and_then(|it| it.admits_successor(is_update));
        let mut is_held = self.held_trades.contains(trade_id)
            || streams.iter().any(|it| self.held_streams.contains(&it.name));
        let mut named_row = None;
        // The client links the rows of one trade, but lets them pass the conflict of one without streams.
        if let (Some(Predecessor::Undecided(row)), None) = (predecessor, is_admitted)
            && (row.trade_id != *trade_id || is_update && !row.is_update || !is_absent)
        {
            let needs_link = is_absent && row.trade_id != *trade_id;
            is_held |= row.is_held
                || is_absent && row.state != RowState::Absent
                || needs_link && self.link_count == MAX_LINK_COUNT;
            if !is_held {
                let (sender, recorded_link) = oneshot::channel();
                row.successors.push((is_update, sender));
                let (trade_id, is_successor_recorded) = (row.trade_id.clone(), !is_absent);
                named_row = Some(PendingRow { trade_id, is_successor_recorded, recorded_link });
                self.linked_ids.extend(needs_link.then_some(*request_id));
                self.link_count += usize::from(needs_link);
            }
        }
        let may_fail = is_update
            || state == RowState::Rejected
            || self.fallible_counts.contains_key(trade_id)
            || (after.is_some() && is_admitted != Some(true));
        if self.predecessor_ids.contains(request_id) {
            let gets_record = state == RowState::Recorded || !(is_held || may_fail);
            let (trade_id, successors) = (trade_id.clone(), Vec::new());
            let row = UndecidedRow { trade_id, state, is_update, is_held, gets_record, successors };
            self.predecessors.insert(*request_id, Predecessor::Undecided(row));
        }
        if is_held {
            self.held_trades.insert(trade_id.clone());
            self.held_streams.extend(streams.iter().map(|it| it.name.clone()));
            self.held_rows.push((record, state, data));
            return None;
        }
        if may_fail {
            if is_absent {
                self.fallible_rows.insert(*request_id, trade_id.clone());
            }
            *self.fallible_counts.entry(trade_id.clone()).or_default() += 1;
        }
        Some(AdmittedRow { record, is_refused: is_admitted == Some(false), named_row, data })
    }

    /// Takes the outcome of the row with `request_id`.
    pub fn complete_row(
        &mut self,
        request_id: RequestId,
        outcome: &Result<CommitCertificate, Error>,
    ) {
        self.has_failure |= outcome.is_err();
        if self.linked_ids.remove(&request_id) && self.linked_ids.is_empty() {
            self.link_count = 0;
        }
        if let Some(trade_id) = self.fallible_rows.remove(&request_id).filter(|_| !self.has_failure)
        {
            let count =
                self.fallible_counts.get_mut(&trade_id).expect("it counts each fallible row");
            *count -= 1;
            if *count == 0 {
                self.fallible_counts.remove(&trade_id);
            }
        }
        let Some(predecessor) = self.predecessors.get_mut(&request_id) else { return };
        let Predecessor::Undecided(row) = predecessor else { return };
        let (successors, record) = (std::mem::take(&mut row.successors), find_record(outcome));
        *predecessor = match (outcome, record) {
            (Ok(_), _) => Predecessor::Recorded,
            (_, Some(_)) if !row.is_update => Predecessor::PlainConflict,
            _ => Predecessor::Unrecorded,
        };
        for (is_update, sender) in successors {
            if let (Some(record), Some(true)) = (record, predecessor.admits_successor(is_update)) {
                // The successor may have its result already.
                _ = sender.send(record.entry.request.compute_link());
            }
        }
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

/// Returns the record that has the row's id, whatever its content is.
fn find_record(outcome: &Result<CommitCertificate, Error>) -> Option<&CommitCertificate> {
    match outcome {
        Ok(certificate) => Some(certificate),
        Err(Error::Conflict(it)) if it.entry.request.get_rejection().is_none() => Some(it),
        Err(_) => None,
    }
}
