//! The calls whose records join a chain: those of ordered mode, and the rows of files.

use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::{self, BoxFuture, poll_immediate};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::coop::consume_budget;
use tokio::task::{JoinSet, unconstrained, yield_now};

use super::{CallPermit, Client, Record, Shared};
use crate::ordering::{
    AddedCall, EntryGuard, PendingRow, Prerequisites, Refusal, ResultSender, RowPredecessors, Scope,
};
use crate::outcome::Outcome;
use crate::{Error, Submission};

/// A call's share of `max_pending_requests`. An update holds it until its result is published.
type Permit = future::Shared<BoxFuture<'static, Arc<CallPermit>>>;

impl Client {
    pub(super) async fn queue_chained_record(
        &self,
        mut record: Record,
        scope: Scope,
        named_row: Option<PendingRow>,
    ) -> Result<Submission, Error> {
        let Shared { jobs, capacity, chains, call_order, .. } = &*self.0;
        self.get_identity().creation_guard.note_creations(&record);
        let (caller, mut submission) = Submission::open_channel();
        let permit: Permit = unconstrained(capacity.acquire_permit()).boxed().shared();
        let AddedCall { entry, validity, update } = {
            let _guard = call_order.lock();
            // The first poll enters the semaphore's queue.
            permit.clone().now_or_never();
            chains.add_call(scope, &record, named_row, caller)
        };
        submission.is_retry = entry.is_none();
        submission.ignores_line_ends = scope.ignores_line_ends();
        let has_updates = !record.streams.is_empty();
        submission.record = (submission.is_retry || has_updates || submission.ignores_line_ends)
            .then(|| Box::new((record.clone(), self.0.reader.pool.identity.clone())));
        let mut submission = match update {
            Some(update) => self.spawn_update(submission, update, permit.clone()),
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
            let (permit, client) = (permit.await, Arc::downgrade(&self.0));
            let signing = sign_after(client, prerequisites, entry, record, permit);
            chains.runtime.spawn(signing);
            return Ok(Submission { _client: Some(self.clone()), ..submission });
        }
        // Dropping this call must fail its entry at once, so the task does not own that.
        let (entry, client) = (Arc::new(Mutex::new(Some(entry))), self.clone());
        let weak_entry = Arc::downgrade(&entry);
        let mut signing = pin!(self.continue_in_task(async move {
            let permit = permit.await;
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

    /// Returns the submission of a row with streams, to which its chain answers through `attempt`.
    fn spawn_update(
        &self,
        attempt: Submission,
        (mut result_sender, rows): (ResultSender, RowPredecessors),
        permit: Permit,
    ) -> Submission {
        let (caller, submission): (oneshot::Sender<Outcome>, _) = Submission::open_channel();
        let mut lifetime = self.0.lifetime.subscribe();
        let chains = self.0.chains.clone();
        self.0.chains.runtime.spawn(async move {
            let outcome = tokio::select! {
                biased;
                outcome = attempt => outcome,
                _ = lifetime.changed() => Err(Error::Closed),
            };
            // The caller may name it in an `after` once it has the certificate.
            let has_diverged = outcome.is_ok() && !rows.await_results().await;
            if let (Ok(certificate), true) = (&outcome, has_diverged) {
                chains.add_diverged_row(certificate.entry.request.get_key().request_id);
            }
            // The caller may have dropped its submission.
            let _ = caller.send(outcome.clone());
            // A row that has failed early must not let a later competitor overtake the rows before it.
            rows.await_results().await;
            result_sender.publish_outcome(&outcome, has_diverged.then_some(&Refusal::Diverged));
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
    permit: Arc<CallPermit>,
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
