//! Passes the records of Python's calls to the client in the order of those calls, in ordered mode and
//! for stream updates.
//!
//! A batch passes its records as the client has room, so later calls must wait here for its last one.
//! Outside ordered mode, a call waits only if it shares a stream or an id with a call in the queue.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::vec;

use futures::FutureExt;
use futures::future::{BoxFuture, poll_immediate, ready};
use kiravale_client::{Client, Error, Record, Submission, SubmissionBatch};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::unconstrained;

#[derive(Default)]
pub struct CallQueue {
    state: Mutex<QueueState>,
    /// Maps a stream name or a request id to its key. A collision only makes a call wait.
    key_hasher: RandomState,
}

#[derive(Default)]
struct QueueState {
    /// The calls that have records left to pass, by their sequence number, and the keys of their records.
    slots: BTreeMap<u64, (Slot, Vec<u64>)>,
    /// It has no element that is zero.
    key_counts: HashMap<u64, usize>,
}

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

impl QueueState {
    fn remove_slot(&mut self, number: u64) {
        for key in self.slots.remove(&number).into_iter().flat_map(|it| it.1) {
            if let Some(count) = self.key_counts.remove(&key).filter(|&it| it > 1) {
                self.key_counts.insert(key, count - 1);
            }
        }
    }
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
            let (records, hasher) = (queued.records.as_slice(), &queue.key_hasher);
            let names =
                records.iter().flat_map(|it| &it.streams).map(|it| hasher.hash_one(&it.name));
            let ids = records.iter().map(|it| hasher.hash_one(it.request_id));
            let keys = if is_ordered { Vec::new() } else { names.chain(ids).collect() };
            let after_keys = records.iter().filter_map(|it| it.after).map(|it| hasher.hash_one(it));
            let QueueState { slots, key_counts } = &mut *queue.state.lock();
            let must_wait = is_ordered
                || keys.iter().copied().chain(after_keys).any(|it| key_counts.contains_key(&it));
            let last_number = slots.last_key_value().map(|(&number, _)| number);
            let (sender, receiver) =
                last_number.filter(|_| must_wait).map(|_| oneshot::channel()).unzip();
            let number = last_number.map_or(0, |number| number + 1);
            keys.iter().for_each(|&key| *key_counts.entry(key).or_default() += 1);
            slots.insert(number, (Slot::Active(sender), keys));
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
        let state = &mut *queue.state.lock();
        if self.is_empty() {
            state.remove_slot(number);
        } else if let Some((slot, _)) = state.slots.get_mut(&number) {
            *slot = Slot::Ended(self.batch.clone(), self.records.by_ref().collect());
        }
        while let Some((&number, (slot, _))) = state.slots.iter_mut().next() {
            match slot {
                Slot::Active(sender) => return *sender = None,
                Slot::Ended(batch, records) => {
                    records.drain(..).for_each(|it| batch.fail_record(it))
                }
            }
            state.remove_slot(number);
        }
    }
}

impl Drop for QueuedRecords {
    fn drop(&mut self) {
        self.leave_queue();
    }
}
