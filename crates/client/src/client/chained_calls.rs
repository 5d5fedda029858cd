//! The calls whose records join a chain: those of ordered mode, the rows of files, and stream updates.

use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{self, BoxFuture, poll_immediate};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, unconstrained, yield_now};

use super::{Client, Record, Shared};
use crate::ordering::{
    AddedCall, AddedUpdate, Dependency, EntryGuard, LastUpdates, Prerequisites, Scope,
};
use crate::outcome::Outcome;
use crate::{Error, Submission};

/// Records in which each stream update builds on the preceding update of its stream. If that one is not
/// recorded with the content that it has here, the later one fails with [`Error::PredecessorFailed`].
///
/// Clones are the same batch. It keeps about 300 bytes for each of its streams.
#[derive(Clone)]
pub struct SubmissionBatch {
    client: Client,
    last_updates: Arc<Mutex<LastUpdates>>,
}

/// A call's share of `max_pending_requests`. An update holds it until its result is published.
type Permit = future::Shared<BoxFuture<'static, Option<Arc<OwnedSemaphorePermit>>>>;

impl SubmissionBatch {
    /// Like [`Client::start_submission`]. The first poll fixes the index of `record` in the batch.
    pub async fn start_submission(&self, record: Record) -> Result<Submission, Error> {
        self.client.queue_record(record, Scope::Call(Some(self.last_updates.clone()))).await
    }
}

impl Client {
    /// Returns an empty batch.
    pub fn start_batch(&self) -> SubmissionBatch {
        SubmissionBatch { client: self.clone(), last_updates: Arc::default() }
    }

    pub(super) async fn queue_chained_record(
        &self,
        mut record: Record,
        scope: Scope,
    ) -> Result<Submission, Error> {
        let Shared { jobs, capacity, chains, call_order, .. } = &*self.0;
        let (caller, mut submission) = Submission::open_channel();
        let permit = unconstrained(capacity.clone().acquire_owned());
        let permit: Permit = permit.map(|it| it.ok().map(Arc::new)).boxed().shared();
        let AddedCall { entry, validity, update } = {
            let _guard = call_order.lock();
            // The first poll enters the semaphore's queue.
            permit.clone().now_or_never();
            chains.add_call(&scope, &record, caller)
        };
        submission.is_retry = entry.is_none();
        submission.ignores_line_ends = scope.ignores_line_ends();
        let has_updates = !record.streams.is_empty();
        submission.record = (submission.is_retry || has_updates || submission.ignores_line_ends)
            .then(|| Box::new((record.clone(), self.0.reader.pool.identity.clone())));
        let mut submission = match update {
            Some(update) => self.spawn_update(record.clone(), submission, update, permit.clone()),
            None => Submission { _jobs: Some(jobs.clone()), ..submission },
        };
        let Some((entry, prerequisites)) = entry else {
            drop(permit);
            if !submission.outcome.is_empty() {
                // A caller that retries at once must not starve the task that ends the failure.
                yield_now().await;
            }
            return self.resolve_updates(&record).await.map(|_| submission);
        };
        if let Err(error) = validity {
            entry.complete_entry(Err(error.clone()));
            return Err(error);
        }
        // Outside ordered mode, the entry's dependency implies it.
        record.after.take_if(|_| !matches!(scope, Scope::Ordered));
        if !prerequisites.is_empty() {
            let (permit, client) = (permit.await.ok_or(Error::Closed)?, Arc::downgrade(&self.0));
            chains.runtime.spawn(sign_after(client, prerequisites, entry, record, permit));
            return Ok(Submission { _client: Some(self.clone()), ..submission });
        }
        // Dropping this call must fail its entry at once, so the task does not own that.
        let (entry, client) = (Arc::new(Mutex::new(Some(entry))), self.clone());
        let weak_entry = Arc::downgrade(&entry);
        let mut signing = pin!(self.continue_in_task(async move {
            let permit = permit.await?;
            consume_budget().await;
            let dependency = weak_entry.upgrade()?.lock().as_ref()?.get_dependency()?;
            let result = client.sign_record(record, dependency).await;
            let entry = weak_entry.upgrade()?.lock().take()?;
            match result {
                Ok(request) => {
                    entry.set_request(request, permit, &client.0.jobs);
                    None
                }
                // If an earlier failure has removed the entry, the submission has the true outcome.
                Err(error) => entry.complete_entry(Err(error.clone())).then_some(error),
            }
        }));
        let signing_error = tokio::select! {
            biased;
            Ok(outcome) = &mut submission.outcome => {
                submission.outcome = Submission::from_outcome(outcome).outcome;
                // An earlier record has failed while this one waits for capacity or the signer.
                if entry.lock().is_some() {
                    return Ok(submission);
                }
                signing.await
            }
            signing_error = &mut signing => signing_error,
        };
        signing_error.flatten().map_or(Ok(submission), Err)
    }

    /// Returns the submission of the update `record`, to which its chain answers through `attempt`.
    ///
    /// A chain fails all entries behind a failed one. If the predecessors of `record` admit it
    /// nevertheless, it is sent by itself, as it would have been if its call had come later.
    fn spawn_update(
        &self,
        record: Record,
        attempt: Submission,
        AddedUpdate { predecessors, result_sender, has_joined_chain }: AddedUpdate,
        permit: Permit,
    ) -> Submission {
        let (caller, submission): (oneshot::Sender<Outcome>, _) = Submission::open_channel();
        let (client, chains) = (Arc::downgrade(&self.0), self.0.chains.clone());
        let mut lifetime = self.0.lifetime.subscribe();
        self.0.chains.runtime.spawn(async move {
            let await_outcome = async {
                let expected_record = attempt.record.clone();
                let outcome = attempt.await;
                // `Closed` may be the outcome of an earlier entry, from a dropped `clone_with_home`.
                let is_closed = matches!(outcome, Err(Error::Closed));
                let is_refused = is_closed || matches!(outcome, Err(Error::PredecessorFailed));
                if !(is_refused && has_joined_chain) {
                    return outcome;
                }
                match predecessors.await_admission().await {
                    true => {}
                    false if !is_closed => return outcome,
                    false => {
                        let lookup = Submission::from_outcome(
                            chains.look_up_update(record.request_id).await,
                        );
                        return Submission { record: expected_record, ..lookup }.await;
                    }
                }
                let permit = permit.clone().await.ok_or(Error::Closed)?;
                let client = client.upgrade().map(Client).ok_or(Error::Closed)?;
                let request = client.sign_record(record, Dependency::default()).await?;
                let submission = client.queue_job(request, permit);
                drop(client);
                submission.await
            };
            let outcome = tokio::select! {
                biased;
                outcome = await_outcome => outcome,
                _ = lifetime.changed() => Err(Error::Closed),
            };
            let publication = result_sender.publish_result(&outcome, predecessors, chains);
            // The caller may have dropped its submission.
            let _ = caller.send(outcome);
            publication.await;
            drop(permit);
        });
        Submission { _client: Some(self.clone()), ..submission }
    }

    /// Polls `future` once, and then in a task until this call is dropped. Otherwise a call that is no
    /// longer polled would block its chain. It returns `None` at a shutdown.
    async fn continue_in_task<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let mut future = Box::pin(future);
        if let Some(output) = poll_immediate(&mut future).await {
            return Some(output);
        }
        let mut task = JoinSet::new();
        task.spawn_on(future, &self.0.chains.runtime);
        match task.join_next().await? {
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            result => result.ok(),
        }
    }
}

/// Passes `record` to its chain once `prerequisites` admit it. Its caller does not wait for that.
async fn sign_after(
    client: Weak<Shared>,
    prerequisites: Prerequisites,
    entry: EntryGuard,
    record: Record,
    permit: Arc<OwnedSemaphorePermit>,
) {
    if !prerequisites.await_admission().await {
        entry.complete_entry(Err(Error::PredecessorFailed));
        return;
    }
    let Some((client, dependency)) = client.upgrade().map(Client).zip(entry.get_dependency())
    else {
        return;
    };
    match client.sign_record(record, dependency).await {
        Ok(request) => entry.set_request(request, permit, &client.0.jobs),
        Err(error) => _ = entry.complete_entry(Err(error)),
    }
}
