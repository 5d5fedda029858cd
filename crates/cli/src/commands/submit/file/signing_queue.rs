//! Delays the signature of a row, and so its expiry, until few commits must precede it.
//!
//! A row with a derived id that follows one with an explicit id is a *barrier*: it is sent only once
//! the earlier rows of its trade are certified.

use std::collections::{HashMap, HashSet, VecDeque};

use kiravale_client::record_file::RowIdKind;

use super::RowJob;

/// The most signed barriers of one trade. Each takes one commit, and a row lives for 5 minutes or more.
const MAX_BARRIER_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct SigningQueue {
    ready_jobs: VecDeque<RowJob>,
    /// Only those with an incomplete row.
    trades: HashMap<String, TradeState>,
}

#[derive(Default)]
struct TradeState {
    row_count: usize,
    is_last_id_explicit: bool,
    /// The indexes of the incomplete barriers that have left `delayed_jobs`.
    barrier_indexes: HashSet<usize>,
    /// Each with whether it is a barrier.
    delayed_jobs: VecDeque<(RowJob, bool)>,
}

impl SigningQueue {
    pub fn push_job(&mut self, job: RowJob) {
        let trade = self.trades.entry(job.record.trade_id.clone()).or_default();
        let is_barrier = trade.is_last_id_explicit && job.id_kind == RowIdKind::Derived;
        if job.id_kind != RowIdKind::Recorded {
            trade.is_last_id_explicit = job.id_kind == RowIdKind::Explicit;
        }
        trade.row_count += 1;
        trade.delayed_jobs.push_back((job, is_barrier));
        trade.release_jobs(&mut self.ready_jobs);
    }

    /// Returns the next row to sign.
    pub fn pop_job(&mut self) -> Option<RowJob> {
        self.ready_jobs.pop_front()
    }

    pub fn complete_row(&mut self, trade_id: &str, index: usize) {
        let Some(trade) = self.trades.get_mut(trade_id) else { return };
        trade.barrier_indexes.remove(&index);
        trade.release_jobs(&mut self.ready_jobs);
        trade.row_count -= 1;
        if trade.row_count == 0 {
            self.trades.remove(trade_id);
        }
    }
}

impl TradeState {
    fn release_jobs(&mut self, ready_jobs: &mut VecDeque<RowJob>) {
        while self.barrier_indexes.len() < MAX_BARRIER_COUNT
            && let Some((job, is_barrier)) = self.delayed_jobs.pop_front()
        {
            self.barrier_indexes.extend(is_barrier.then_some(job.index));
            ready_jobs.push_back(job);
        }
    }
}

#[cfg(test)]
mod tests {
    use kiravale_client::Record;
    use kiravale_types::EntryKind;

    use super::super::scheduler::Scheduler;
    use super::*;

    #[test]
    fn rows_behind_many_barriers_are_signed_later_and_delay_no_other_trade() {
        let (mut queue, mut scheduler) = (SigningQueue::default(), Scheduler::new(1, usize::MAX));
        for index in 0..=1000 {
            let trade_id = if index < 1000 { "A" } else { "B" };
            let record = Record::new(EntryKind::PaymentRelease, trade_id, "");
            let id_kind = [RowIdKind::Explicit, RowIdKind::Derived][index % 2];
            let assignment = scheduler.assign_row(&record);
            queue.push_job(RowJob { index, record, id_kind, ignores_line_ends: true, assignment });
        }
        let pop_indexes = |queue: &mut SigningQueue| {
            Vec::from_iter(std::iter::from_fn(|| queue.pop_job()).map(|job| job.index))
        };
        let mut indexes = pop_indexes(&mut queue);
        assert_eq!(indexes.pop(), Some(1000));
        for index in 0..1000 {
            assert!((index + 1..=index + 2 * MAX_BARRIER_COUNT).contains(&indexes.len()));
            queue.complete_row("A", index);
            indexes.extend(pop_indexes(&mut queue));
        }
        assert_eq!(indexes, Vec::from_iter(0..1000));
    }
}
