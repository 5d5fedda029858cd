//! Passes the records of Python's calls to the client in the order of those calls.
//!
//! An unordered client takes all records of a call at once. An ordered one takes each as it has room, so
//! later calls must wait here for the last record of a batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::vec;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_immediate, ready};
use kiravale_client::{BatchCall, Client, Error, Record, Submission, SubmissionBatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::unconstrained;

/// The calls of an ordered client that have records left to pass, by their sequence number.
#[derive(Default)]
pub struct CallQueue(Mutex<BTreeMap<u64, Slot>>);

enum Slot {
    /// Dropping the sender tells the call that it is the first.
    Active(Option<oneshot::Sender<()>>),
    /// The records of a cancelled or failed call. They count as failed once the slot is the first.
    Ended(Vec<Record>),
}

/// The records of one call whose submissions have not started.
pub struct QueuedRecords {
    pub batch: SubmissionBatch,
    /// Those of an unordered client.
    calls: vec::IntoIter<BatchCall>,
    /// Those of an ordered client.
    records: vec::IntoIter<Record>,
    slot: Option<(Arc<CallQueue>, u64)>,
    earlier_calls: Option<oneshot::Receiver<()>>,
    /// Whether one may wait for a later one, which only an `after` can cause.
    pub has_after: bool,
}

impl QueuedRecords {
    /// `queue` is present in ordered mode.
    pub fn new(client: &Client, records: Vec<Record>, queue: Option<&Arc<CallQueue>>) -> Self {
        let mut queued = Self {
            batch: client.start_batch(),
            calls: Default::default(),
            records: Default::default(),
            slot: None,
            earlier_calls: None,
            has_after: queue.is_none() && records.iter().any(|it| it.after.is_some()),
        };
        let Some(queue) = queue else {
            let calls = records.into_iter().map(|it| queued.batch.add_record(it));
            queued.calls = Vec::from_iter(calls).into_iter();
            return queued;
        };
        let slots = &mut *queue.0.lock();
        let last_number = slots.last_key_value().map(|(&number, _)| number);
        let (sender, receiver) = last_number.map(|_| oneshot::channel()).unzip();
        let number = last_number.map_or(0, |number| number + 1);
        slots.insert(number, Slot::Active(sender));
        (queued.slot, queued.earlier_calls) = (Some((queue.clone(), number)), receiver);
        queued.records = records.into_iter();
        queued
    }

    pub fn is_in_queue(&self) -> bool {
        self.slot.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.calls.len() + self.records.len() == 0
    }

    /// Starts the submission of the next record, and returns the rest of [`BatchCall::start_submission`].
    pub async fn start_next_record(
        &mut self,
    ) -> Option<BoxFuture<'static, Result<Submission, Error>>> {
        if let Some(earlier_calls) = self.earlier_calls.take() {
            let _ = earlier_calls.await;
        }
        let call =
            self.calls.next().or_else(|| Some(self.batch.add_record(self.records.next()?)))?;
        let mut call = unconstrained(call.start_submission()).boxed();
        // In ordered mode, the first poll fixes the record's index in the order.
        let result = poll_immediate(&mut call).await;
        if self.is_empty() {
            self.leave_queue();
        }
        Some(result.map_or(call, |result| ready(result).boxed()))
    }

    pub async fn start_sole_record(mut self) -> Result<Submission, Error> {
        self.start_next_record().await.expect("the call has one record").await
    }

    /// The remaining records count as failed.
    fn leave_queue(&mut self) {
        let Some((queue, number)) = self.slot.take() else { return };
        let slots = &mut *queue.0.lock();
        slots.insert(number, Slot::Ended(self.records.by_ref().collect()));
        while let Some(mut first) = slots.first_entry() {
            match first.get_mut() {
                Slot::Active(sender) => return *sender = None,
                Slot::Ended(records) => records.drain(..).for_each(|it| self.batch.fail_record(it)),
            }
            first.remove();
        }
    }
}

impl Drop for QueuedRecords {
    fn drop(&mut self) {
        self.leave_queue();
    }
}
