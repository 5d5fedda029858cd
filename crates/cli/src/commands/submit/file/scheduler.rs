//! Assigns rows to ordered clients, so that each trade keeps its order and the load stays even.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Instant;

use kiravale_client::Record;
use kiravale_types::RequestId;

use super::window::Window;

/// An upper bound of a request's size without its payload.
const REQUEST_OVERHEAD_BYTES: usize = 340;
/// It takes 0.5 s at 1 Mbit/s.
const MIN_WINDOW_BYTES: usize = 64 << 10;
/// Concurrent uploads share a slow link, so that all are late, while consecutive ones each show
/// progress. So below this window, a client gets documents until it has half as many bytes.
const SLOW_LINK_WINDOW_BYTES: usize = 1 << 20;
const MIN_DOCUMENT_BYTES: usize = 16 << 10;

/// A trade stays with one client while it has a row in flight. Once all of its rows are recorded,
/// the next one follows them through any client, and goes to that with the fewest bytes in flight.
/// If its `after` is in flight, it goes to the client of that row, so that it cannot overtake it.
pub struct Scheduler {
    window: Window,
    /// The bytes in flight, by client index.
    client_bytes: Vec<usize>,
    /// Only those with a row in flight.
    trades: HashMap<String, TradeState>,
    /// The client index of each row in flight.
    client_indexes: HashMap<RequestId, usize>,
}

/// A row in flight.
pub struct Assignment {
    pub client_index: usize,
    request_id: RequestId,
    trade_id: String,
    byte_count: usize,
    /// The bytes that were in flight at `assigned_at`.
    earlier_bytes: usize,
    assigned_at: Instant,
}

struct TradeState {
    client_index: usize,
    row_count: usize,
}

impl Scheduler {
    pub fn new(client_count: usize, max_window_bytes: usize) -> Self {
        let window = Window::new(MIN_WINDOW_BYTES, max_window_bytes);
        let client_bytes = vec![0; client_count];
        Self { window, client_bytes, trades: HashMap::new(), client_indexes: HashMap::new() }
    }

    /// Returns whether the bytes in flight are below the limit.
    pub fn has_capacity(&self) -> bool {
        self.client_bytes.iter().sum::<usize>() < self.window.get_limit_bytes()
    }

    pub fn is_idle(&self) -> bool {
        self.trades.is_empty()
    }

    pub fn assign_row(&mut self, record: &Record) -> Assignment {
        let trade = self.trades.entry(record.trade_id.clone()).or_insert_with(|| {
            let indexes = 0..self.client_bytes.len();
            let is_consecutive = record.payload.len() >= MIN_DOCUMENT_BYTES
                && self.window.get_limit_bytes() < SLOW_LINK_WINDOW_BYTES;
            let unit_bytes = if is_consecutive { SLOW_LINK_WINDOW_BYTES / 2 } else { 1 };
            let client_index = (record.after.and_then(|id| self.client_indexes.get(&id).copied()))
                .or_else(|| indexes.min_by_key(|&index| self.client_bytes[index] / unit_bytes));
            TradeState { client_index: client_index.expect("there is a client"), row_count: 0 }
        });
        trade.row_count += 1;
        self.client_indexes.insert(record.request_id, trade.client_index);
        let byte_count = record.payload.len() + REQUEST_OVERHEAD_BYTES;
        let earlier_bytes = self.client_bytes.iter().sum();
        self.client_bytes[trade.client_index] += byte_count;
        Assignment {
            client_index: trade.client_index,
            request_id: record.request_id,
            trade_id: record.trade_id.clone(),
            byte_count,
            earlier_bytes,
            assigned_at: Instant::now(),
        }
    }

    /// Call it only once the row's request id is in the ledger.
    pub fn complete_row(&mut self, assignment: Assignment) {
        let Assignment { byte_count, earlier_bytes, assigned_at, .. } = assignment;
        self.window.record_response(earlier_bytes, byte_count, assigned_at.elapsed());
        self.client_bytes[assignment.client_index] -= byte_count;
        self.client_indexes.remove(&assignment.request_id);
        if let Entry::Occupied(mut trade) = self.trades.entry(assignment.trade_id) {
            trade.get_mut().row_count -= 1;
            if trade.get().row_count == 0 {
                trade.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::EntryKind;

    use super::*;

    fn assign_trade(scheduler: &mut Scheduler, trade_id: &str) -> Assignment {
        scheduler.assign_row(&Record::new(EntryKind::PaymentRelease, trade_id, ""))
    }

    /// Concurrent uploads share the link, so none completes long before all do.
    #[test]
    fn the_first_documents_of_a_file_pass_an_uplink_of_2_mbit_s_within_30_s() {
        let window_bytes = 2 * kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES as usize;
        let (mut scheduler, mut byte_count) = (Scheduler::new(32, window_bytes), 0);
        while scheduler.has_capacity() {
            let record = Record::new(
                EntryKind::PaymentRelease,
                format!("LC-{byte_count}"),
                vec![0; 200_000],
            );
            byte_count += scheduler.assign_row(&record).byte_count;
        }
        assert!(byte_count <= 30 * 250_000, "the uploads outlast the default timeout");
    }

    #[test]
    fn a_row_goes_to_the_client_that_has_its_after_in_flight() {
        let mut scheduler = Scheduler::new(2, MIN_WINDOW_BYTES);
        let first = assign_trade(&mut scheduler, "A");
        let record = Record::new(EntryKind::PaymentRelease, "B", "");
        let second = scheduler.assign_row(&Record { after: Some(first.request_id), ..record });
        assert_eq!(second.client_index, first.client_index);
    }

    #[test]
    fn a_trade_changes_its_client_only_when_it_has_no_row_in_flight() {
        let mut scheduler = Scheduler::new(2, 4 * REQUEST_OVERHEAD_BYTES);
        let rows = ["A", "A", "B", "C"].map(|trade_id| assign_trade(&mut scheduler, trade_id));
        assert_eq!(rows.each_ref().map(|row| row.client_index), [0, 0, 1, 1]);
        assert!(!scheduler.has_capacity());

        let [first_a, second_a, b, c] = rows;
        [first_a, b, c].into_iter().for_each(|row| scheduler.complete_row(row));
        let third_a = assign_trade(&mut scheduler, "A");
        assert_eq!(third_a.client_index, 0);

        [second_a, third_a].into_iter().for_each(|row| scheduler.complete_row(row));
        assert!(scheduler.is_idle() && scheduler.has_capacity());
        let rows = ["B", "A"].map(|trade_id| assign_trade(&mut scheduler, trade_id));
        assert_eq!(rows.map(|row| row.client_index), [0, 1]);
    }
}
