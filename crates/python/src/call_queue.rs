//! Passes the records of Python's calls to the client in the order of those calls, in ordered mode and
//! for stream updates.
//!
//! A batch passes its records as the client has room, so later calls must wait here for its last one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::vec;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_immediate, ready};
use kiravale_client::{Client, Error, Record, Submission, SubmissionBatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::unconstrained;

/// The calls that have records left to pass, by their sequence number.
#[derive(Default)]
pub struct CallQueue(Mutex<BTreeMap<u64, Slot>>);

enum Slot {
    /// Dropping the sender tells the call that it is the first.
    Active(Option<oneshot::Sender<()>>),
    /// The records of a cancelled or failed call. They count as failed once the slot is the first.
    Ended(SubmissionBatch, Vec<Record>),
}

/// The records of one call that the client has not received yet.
pub struct QueuedRecords {
    batch: SubmissionBatch,
    records: vec::IntoIter<Record>,
    slot: Option<(Arc<CallQueue>, u64)>,
    earlier_calls: Option<oneshot::Receiver<()>>,
}

impl QueuedRecords {
    pub fn new(
        client: &Client,
        records: Vec<Record>,
        queue: &Arc<CallQueue>,
        is_ordered: bool,
    ) -> Self {
        let has_updates = records.iter().any(|record| !record.streams.is_empty());
        let (batch, records) = (client.start_batch(), records.into_iter());
        let mut queued = Self { batch, records, slot: None, earlier_calls: None };
        if is_ordered || has_updates {
            let mut slots = queue.0.lock();
            let last_number = slots.last_key_value().map(|(&number, _)| number);
            let (sender, receiver) = last_number.map(|_| oneshot::channel()).unzip();
            let number = last_number.map_or(0, |number| number + 1);
            slots.insert(number, Slot::Active(sender));
            (queued.slot, queued.earlier_calls) = (Some((queue.clone(), number)), receiver);
        }
        queued
    }

    pub fn is_in_queue(&self) -> bool {
        self.slot.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.records.len() == 0
    }

    /// Passes the next record to the client, and returns the rest of [`SubmissionBatch::start_submission`].
    pub async fn start_next_record(
        &mut self,
    ) -> Option<BoxFuture<'static, Result<Submission, Error>>> {
        if let Some(earlier_calls) = self.earlier_calls.take() {
            let _ = earlier_calls.await;
        }
        let (batch, record) = (self.batch.clone(), self.records.next()?);
        let mut call = unconstrained(async move { batch.start_submission(record).await }).boxed();
        // The first poll fixes the record's index in the order.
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
        let mut slots = queue.0.lock();
        slots.insert(number, Slot::Ended(self.batch.clone(), self.records.by_ref().collect()));
        while let Some(mut first) = slots.first_entry() {
            match first.get_mut() {
                Slot::Active(sender) => return *sender = None,
                Slot::Ended(batch, records) => {
                    records.drain(..).for_each(|it| batch.fail_record(it))
                }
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
