//! The stream updates of an unordered client. Each has a task, which sends it as its [`Admission`] says.

use std::sync::{Arc, Weak};

use futures::FutureExt;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::coop::consume_budget;
use tokio::task::unconstrained;

use super::capacity::Capacity;
use super::{CallPermit, Client, Record, Shared};
use crate::ordering::{Admission, Chains, Progress, Refusal, ResultSender, Route};
use crate::outcome::Outcome;
use crate::{Error, Submission};

struct UpdateTask {
    client: Weak<Shared>,
    chains: Arc<Chains>,
    record: Arc<Record>,
    admission: Admission,
    result_sender: ResultSender,
    permit: Option<Arc<CallPermit>>,
    /// Those of its batch.
    signing_permits: Arc<Semaphore>,
}

/// One request of an update.
struct Attempt {
    submission: Submission,
    /// A chain fails all entries behind a failed one, so only the admission decides a linked request's failure.
    is_linked: bool,
}

/// What is known of an update's admission when it has its outcome.
enum AdmissionState {
    Admitted,
    Refused(Refusal),
    Open,
}

impl Client {
    pub(super) async fn queue_update(
        &self,
        admission: Admission,
        result_sender: ResultSender,
        signing_permits: Arc<Semaphore>,
    ) -> Result<Submission, Error> {
        let Shared { capacity, chains, lifetime, .. } = &*self.0;
        let ((caller, submission), (start_sender, start)) =
            (Submission::open_channel(), oneshot::channel());
        let record = admission.record.clone();
        {
            let _context = chains.runtime.enter();
            let (client, chains) = (Arc::downgrade(&self.0), chains.clone());
            let task = UpdateTask {
                client,
                chains,
                record,
                admission,
                result_sender,
                permit: None,
                signing_permits,
            };
            let mut task =
                task.run(capacity.clone(), start_sender, caller, lifetime.subscribe()).boxed();
            // An update that need not wait joins its chain in the order of the calls.
            if unconstrained(&mut task).now_or_never().is_none() {
                tokio::spawn(task);
            }
        }
        start.await.unwrap_or(Err(Error::Closed))?;
        consume_budget().await;
        Ok(Submission { _client: Some(self.clone()), ..submission })
    }
}

impl UpdateTask {
    /// The call is cancelled if the receiver of `start_sender` is dropped before it has a result.
    async fn run(
        mut self,
        capacity: Capacity,
        mut start_sender: oneshot::Sender<Result<(), Error>>,
        caller: oneshot::Sender<Outcome>,
        mut lifetime: watch::Receiver<()>,
    ) {
        let attempt = tokio::select! {
            biased;
            () = start_sender.closed() => return,
            attempt = self.start_call(capacity) => attempt,
        };
        if let Err(error) = &attempt {
            self.result_sender.publish_outcome(&Err(error.clone()), None);
        }
        _ = start_sender.send(attempt.as_ref().map(drop).map_err(Error::clone));
        let Ok(attempt) = attempt else { return };
        let (outcome, state) = tokio::select! {
            biased;
            result = self.await_final_outcome(attempt) => result,
            _ = lifetime.changed() => (Err(Error::Closed), AdmissionState::Admitted),
        };
        let refusal = match state {
            AdmissionState::Refused(refusal) => Some(refusal),
            // An earlier run may have recorded it on other content than its predecessors have now.
            AdmissionState::Open if outcome.is_ok() => {
                _ = caller.send(outcome.clone());
                let refusal = tokio::select! {
                    biased;
                    route = self.admission.find_route(false) => route.err(),
                    _ = lifetime.changed() => Some(Refusal::Diverged),
                };
                return self.result_sender.publish_outcome(&outcome, refusal.as_ref());
            }
            _ => None,
        };
        self.result_sender.publish_outcome(&outcome, refusal.as_ref());
        // The caller may have dropped its submission.
        _ = caller.send(outcome);
    }

    /// Waits for a permit, and signs the update if it need not wait for a predecessor.
    async fn start_call(&mut self, capacity: Capacity) -> Result<Option<Attempt>, Error> {
        self.permit = Some(capacity.admit_record(&mut self.admission).await.into());
        match unconstrained(self.admission.find_route(true)).now_or_never() {
            Some(Ok(route)) => self.send_request(&route).await,
            _ => Ok(None),
        }
    }

    async fn await_final_outcome(&mut self, attempt: Option<Attempt>) -> (Outcome, AdmissionState) {
        match self.await_outcome(attempt).await {
            (
                Err(error @ (Error::PredecessorFailed | Error::VersionSource(_) | Error::Expired)),
                state,
            ) if self.admission.is_retry => {
                // The predecessor of an earlier call may need it.
                self.permit = None;
                let error = self.admission.await_earlier_calls().await.err().unwrap_or(error);
                let outcome = look_up_outcome(&self.chains, &self.record, error.clone()).await;
                match state {
                    AdmissionState::Refused(_) => (outcome, state),
                    _ => (outcome, AdmissionState::Refused(Refusal::Failed(error))),
                }
            }
            result => result,
        }
    }

    async fn await_outcome(&mut self, mut attempt: Option<Attempt>) -> (Outcome, AdmissionState) {
        // `absence` is the outcome of its linked request or of a look-up, if that has found no entry.
        let (mut may_link, mut absence) = (true, None);
        loop {
            self.admission.needs_lookup = absence.is_none();
            let outcome = match attempt.take() {
                Some(Attempt { submission, is_linked: false }) => {
                    return (submission.await, AdmissionState::Admitted);
                }
                Some(Attempt { submission, is_linked: true }) => {
                    may_link = false;
                    submission.await
                }
                None => match self.admission.find_route(may_link).await {
                    Ok(route) => {
                        match self.send_request(&route).await {
                            Ok(sent) => (may_link, attempt) = (false, sent),
                            Err(error) => {
                                return (
                                    Err(absence.filter(is_closed).unwrap_or(error)),
                                    AdmissionState::Admitted,
                                );
                            }
                        }
                        continue;
                    }
                    Err(Refusal::Expected) => {
                        self.result_sender.set_progress(Progress::Refused);
                        look_up_outcome(&self.chains, &self.record, Error::PredecessorFailed).await
                    }
                    Err(refusal) => {
                        let outcome = self.refuse_update(&refusal, absence).await;
                        return (outcome, AdmissionState::Refused(refusal));
                    }
                },
            };
            self.admission.needs_lookup = false;
            match outcome {
                // `Closed` may be the outcome of an earlier entry, from a dropped `clone_with_home`.
                Err(error @ (Error::PredecessorFailed | Error::Closed)) => absence = Some(error),
                outcome => return (outcome, AdmissionState::Open),
            }
            self.result_sender.set_progress(Progress::Refused);
        }
    }

    /// Returns the outcome of an update that `refusal` keeps from being sent.
    async fn refuse_update(&self, refusal: &Refusal, absence: Option<Error>) -> Outcome {
        self.result_sender.set_progress(Progress::Refused);
        match absence {
            // Its linked request may still commit.
            Some(Error::Closed) => look_up_outcome(&self.chains, &self.record, Error::Closed).await,
            Some(_) if !matches!(refusal, Refusal::Duplicate) => Err(refusal.to_error()),
            _ => look_up_outcome(&self.chains, &self.record, refusal.to_error()).await,
        }
    }

    /// Signs the update, and passes it to the chain of `route`. It returns `None` if that has changed.
    async fn send_request(&self, route: &Route) -> Result<Option<Attempt>, Error> {
        let client = self.client.upgrade().map(Client).ok_or(Error::Closed)?;
        let (caller, submission) = Submission::open_channel();
        let Some(entry) = self.chains.add_update_entry(&self.result_sender, route, caller) else {
            return Ok(None);
        };
        if let Some((dependency, permit)) = entry.get_dependency().zip(self.permit.clone()) {
            let _signing_permit = self.signing_permits.acquire().await;
            match client
                .sign_record(Record { after: None, ..Record::clone(&self.record) }, dependency)
                .await
            {
                Ok(request) => entry.set_request(request, permit, &client.0.jobs),
                // If an earlier failure has removed the entry, the submission has the true outcome.
                Err(error) => {
                    entry.complete_entry(Err(error.clone())).then_some(error).map_or(Ok(()), Err)?
                }
            }
        }
        let submission = self.chains.expect_content(submission, &self.record);
        Ok(Some(Attempt { submission, is_linked: route.link.is_some() }))
    }
}

/// Returns the outcome of `record` if the ledger holds its id, and else `error`.
pub(super) async fn look_up_outcome(
    chains: &Arc<Chains>,
    record: &Record,
    error: Error,
) -> Outcome {
    match chains.look_up_update(record.request_id).await {
        Err(Error::PredecessorFailed) => Err(error),
        outcome => chains.expect_content(Submission::from_outcome(outcome), record).await,
    }
}

fn is_closed(error: &Error) -> bool {
    matches!(error, Error::Closed)
}
