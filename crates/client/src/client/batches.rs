//! Batches, and the start of each call. A single call is a batch of one record.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Client, Record};
use crate::ordering::{Admission, BatchOrder, Dependency, ResultSender, Scope};
use crate::{Error, Submission};

/// The most concurrent signatures of one batch of an unordered client.
const MAX_SIGNING_COUNT: usize = 64;

/// Records in which each stream update builds on the preceding update of its stream. If that one is not
/// recorded with the content that it has here, the later one fails with [`Error::PredecessorFailed`].
///
/// Clones are the same batch. It keeps up to 1 kB for each of its streams.
#[derive(Clone)]
pub struct SubmissionBatch {
    client: Client,
    order: Arc<Mutex<BatchOrder>>,
    signing_permits: Arc<Semaphore>,
}

/// A record of a batch that takes no capacity yet. Outside ordered mode, dropping it cancels its call.
#[must_use = "the record is sent only by `start_submission`"]
pub struct BatchCall {
    client: Client,
    signing_permits: Arc<Semaphore>,
    state: Result<CallState, Error>,
}

enum CallState {
    Ordered(Record),
    Unordered(Admission, Box<ResultSender>),
}

impl Client {
    /// Returns an empty batch.
    pub fn start_batch(&self) -> SubmissionBatch {
        let signing_permits = Semaphore::new(MAX_SIGNING_COUNT).into();
        SubmissionBatch { client: self.clone(), order: Arc::default(), signing_permits }
    }
}

impl SubmissionBatch {
    /// Like [`Client::start_submission`]. The first poll fixes the index of `record` in the batch.
    pub async fn start_submission(&self, record: Record) -> Result<Submission, Error> {
        self.add_record(record).start_submission().await
    }

    /// Makes `record` the next one of the batch, and the call that the `after` of a later update names. In
    /// ordered mode, only the first poll of [`BatchCall::start_submission`] fixes its index.
    pub fn add_record(&self, record: Record) -> BatchCall {
        self.client.get_identity().creation_guard.note_creations(&record);
        let state = match self.client.get_identity().config.is_ordered {
            true => Ok(CallState::Ordered(record)),
            false => {
                (self.client.0.chains.add_unordered_call(record.into(), &mut self.order.lock()))
                    .map(|(admission, result_sender)| {
                        CallState::Unordered(admission, result_sender.into())
                    })
            }
        };
        let signing_permits = self.signing_permits.clone();
        BatchCall { client: self.client.clone(), signing_permits, state }
    }

    /// Returns whether the client has room for a record without a predecessor.
    pub fn has_capacity(&self) -> bool {
        self.client.0.capacity.has_free_permit()
    }

    /// Returns whether the submission of a record with a missing predecessor would not start now.
    pub fn is_waiting_share_full(&self) -> bool {
        self.client.0.capacity.is_waiting_share_full()
    }

    /// Makes `record` the next one of the batch, as if its call had been cancelled before it was signed. No
    /// later record then passes one that the caller has given up.
    pub fn fail_record(&self, record: Record) {
        if let Ok(CallState::Ordered(record)) = self.add_record(record).state {
            let chains = &self.client.0.chains;
            // A record without a trade id stands for one that could not be built.
            chains
                .fail_record(record.request_id, Some(record).filter(|it| !it.trade_id.is_empty()));
        }
    }
}

impl BatchCall {
    /// Like [`Client::start_submission`].
    pub async fn start_submission(self) -> Result<Submission, Error> {
        let Self { client, signing_permits, state } = self;
        let (admission, mut result_sender) = match state? {
            CallState::Ordered(record) => {
                return client.queue_chained_record(record, Scope::Ordered, None).await;
            }
            CallState::Unordered(admission, sender) if !admission.record.streams.is_empty() => {
                return client.queue_update(admission, *sender, signing_permits).await;
            }
            CallState::Unordered(admission, sender) => (admission, sender),
        };
        let record = Record::clone(&admission.record);
        let permit = client.0.capacity.admit_plain_record(admission).await;
        let _signing_permit = signing_permits.acquire().await;
        let signed = (client.sign_record(record, Dependency::default()).await)
            .inspect_err(|error| result_sender.publish_outcome(&Err(error.clone()), None))?;
        result_sender.release_payload(&signed.request);
        Ok(client.queue_job(signed, permit, Some(result_sender)))
    }
}
