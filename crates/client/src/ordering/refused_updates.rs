//! The outcomes of stream updates whose predecessor has failed. Such an update may be the retry of one
//! that is in the ledger, so [`Error::PredecessorFailed`] needs a proof that its id is absent.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use kiravale_types::{CommitCertificate, Position, RequestId, RequestKey};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::{ChainKey, Chains};
use crate::expiry::{MAX_SINGLE_LOOKUP_COUNT, RETRY_DELAY};
use crate::outcome::{Outcome, compare_content, send_outcome};
use crate::{Error, Record, RequestOutcome};

/// An update, and the callers that await its outcome.
pub(super) struct RefusedUpdate {
    pub request_id: RequestId,
    /// Present if a chain has refused it.
    pub record: Option<Arc<Record>>,
    pub callers: Vec<oneshot::Sender<Outcome>>,
}

/// The updates that wait for the next look-up.
#[derive(Default)]
pub(super) struct RefusedUpdates {
    updates: Vec<RefusedUpdate>,
    is_resolving: bool,
}

impl RefusedUpdates {
    pub fn add_updates(&mut self, updates: Vec<RefusedUpdate>, chains: &Arc<Chains>) {
        self.updates.extend(updates);
        if !self.updates.is_empty() && !std::mem::replace(&mut self.is_resolving, true) {
            chains.runtime.spawn(chains.clone().resolve_refused_updates());
        }
    }

    /// Returns the updates that a caller still awaits, or `None` if there is none.
    fn take_batch(&mut self) -> Option<Vec<RefusedUpdate>> {
        let mut batch = std::mem::take(&mut self.updates);
        batch.retain(|it| it.callers.iter().any(|caller| !caller.is_closed()));
        self.is_resolving = !batch.is_empty();
        self.is_resolving.then_some(batch)
    }
}

impl Chains {
    /// Returns the entry with `request_id` as [`Error::Conflict`], or else [`Error::PredecessorFailed`].
    pub async fn look_up_update(self: &Arc<Self>, request_id: RequestId) -> Outcome {
        let (sender, receiver) = oneshot::channel();
        let update = RefusedUpdate { request_id, record: None, callers: vec![sender] };
        self.state.lock().refused_updates.add_updates(vec![update], self);
        receiver.await.unwrap_or(Err(Error::Closed))
    }

    /// Returns the record or the rejection with `request_id`, or `None` if a quorum's head lacks it.
    pub async fn find_entry(
        self: &Arc<Self>,
        request_id: RequestId,
    ) -> Result<Option<CommitCertificate>, Error> {
        match self.look_up_update(request_id).await {
            Err(Error::Conflict(certificate)) => Ok(Some(*certificate)),
            Err(Error::PredecessorFailed) => Ok(None),
            result => result.map(Some),
        }
    }

    async fn resolve_refused_updates(self: Arc<Self>) {
        let take_batch = || self.state.lock().refused_updates.take_batch();
        while let Some(batch) = take_batch() {
            let request_ids = Vec::from_iter(batch.iter().map(|it| it.request_id));
            let outcomes = match self.look_up_outcomes(request_ids).await {
                Ok(outcomes) => outcomes,
                Err(error) => match self.reader.check_token_refusal(error).await {
                    Err(error) => vec![Err(error); batch.len()],
                    Ok(_) => {
                        self.state.lock().refused_updates.updates.extend(batch);
                        sleep(RETRY_DELAY.mul_f32(rand::random_range(1.0..1.25))).await;
                        continue;
                    }
                },
            };
            let identity = &self.reader.pool.identity;
            for (RefusedUpdate { record, callers, .. }, outcome) in batch.into_iter().zip(outcomes)
            {
                if identity.config.is_ordered
                    && let (Some(record), Err(Error::Conflict(certificate))) = (record, &outcome)
                    && compare_content(&record, identity, false, (**certificate).clone()).is_ok()
                    && let Some(chain) = self.state.lock().chains.get_mut(&ChainKey::Client)
                {
                    chain.failed_records.confirm_update(&record);
                }
                send_outcome(callers, outcome);
            }
        }
    }

    /// An entry is returned as [`Error::Conflict`], which each submission compares with its own record.
    async fn look_up_outcomes(&self, request_ids: Vec<RequestId>) -> Result<Vec<Outcome>, Error> {
        let head = self.reader.get_latest_head().await?;
        let end = Position(head.map_or(0, |head| head.header.entry_count));
        let origins = self.reader.find_requests(&request_ids, end, true).await?;
        let client = self.reader.pool.identity.signer.get_public_key();
        let look_up_outcome = |(request_id, origin): (_, Option<_>)| async move {
            if origin.is_some()
                && let RequestOutcome::Committed(certificate) =
                    self.reader.get_outcome(RequestKey { client, request_id }, None).await?
            {
                return Ok(Err(Error::Conflict(Box::new(certificate))));
            }
            Ok(Err(Error::PredecessorFailed))
        };
        let lookups = stream::iter(request_ids.into_iter().zip(origins)).map(look_up_outcome);
        lookups.buffered(MAX_SINGLE_LOOKUP_COUNT).try_collect().await
    }
}
