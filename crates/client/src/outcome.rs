//! The delivery of a submission's result to its caller.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use kiravale_types::CommitCertificate;
use tokio::sync::{mpsc, oneshot};

use crate::ordering::{CallGuard, ErrorReader, ErrorReceipt};
use crate::submission::Job;
use crate::{Error, Record};

/// The future outcome of a request. Dropping it does not withdraw the request. Once every clone of
/// its client and all their submissions are dropped, nothing more is sent, and the outcome is unknown.
#[must_use = "only the outcome tells whether the request was recorded"]
pub struct Submission {
    pub(crate) outcome: oneshot::Receiver<Outcome>,
    /// The record of a retry that shares the request of an earlier call, whose content may differ.
    pub(crate) retried_record: Option<Record>,
    /// Keeps the submitter running while a chain holds the request.
    pub(crate) _jobs: Option<mpsc::UnboundedSender<Job>>,
    /// It is present in an ordered call of `submit`.
    pub(crate) call: Option<CallGuard>,
}

#[derive(Clone)]
pub(crate) struct Outcome {
    pub result: Result<CommitCertificate, Error>,
    /// For the failure of a chain, whether a caller has received it.
    pub is_observed: Option<Arc<AtomicBool>>,
    /// It is present in every error of a chain.
    pub receipt: Option<ErrorReceipt>,
    /// It is present in the error of a record that a task lists as failed.
    pub reader: Option<ErrorReader>,
}

impl Submission {
    pub(crate) fn open_channel() -> (oneshot::Sender<Outcome>, Self) {
        let (sender, outcome) = oneshot::channel();
        (sender, Self { outcome, retried_record: None, _jobs: None, call: None })
    }

    /// Returns the receipt of a call that has failed without a request of its own.
    pub(crate) fn peek_refusal(&mut self) -> Option<ErrorReceipt> {
        if self.retried_record.is_none() || self.outcome.is_empty() {
            return None;
        }
        let outcome = self.outcome.try_recv().ok()?;
        let receipt = outcome.receipt.clone();
        self.outcome = Self::from(outcome).outcome;
        receipt
    }

    /// Marks the failure as observed, and leaves its `receipt` to the call that returns the error.
    pub(crate) async fn receive_failure(self) -> Outcome {
        let outcome = self.outcome.await.unwrap_or_else(|_| Err(Error::Closed).into());
        outcome.is_observed.inspect(|it| it.store(true, Ordering::Relaxed));
        Outcome { is_observed: None, ..outcome }
    }
}

impl Outcome {
    /// For a record that was not queued, returns whether the cause is an earlier record.
    pub fn is_predecessor_failure(&self) -> bool {
        self.is_observed.is_some() || matches!(self.result, Err(Error::PredecessorFailed))
    }

    pub fn observe_result(self) -> Result<CommitCertificate, Error> {
        self.reader.into_iter().for_each(ErrorReader::set_current_task);
        self.is_observed.inspect(|it| it.store(true, Ordering::Relaxed));
        self.receipt.inspect(ErrorReceipt::release_current_task);
        self.result
    }
}

impl From<Result<CommitCertificate, Error>> for Outcome {
    fn from(result: Result<CommitCertificate, Error>) -> Self {
        Self { result, is_observed: None, receipt: None, reader: None }
    }
}

impl From<Outcome> for Submission {
    fn from(outcome: Outcome) -> Self {
        let (sender, submission) = Self::open_channel();
        let _ = sender.send(outcome);
        submission
    }
}

impl Future for Submission {
    type Output = Result<CommitCertificate, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut outcome = ready!(self.outcome.poll_unpin(context));
        if let (Ok(outcome), Some(call)) = (&mut outcome, &mut self.call) {
            call.defer_receipt(&mut outcome.receipt);
        }
        let result = outcome.map_or(Err(Error::Closed), Outcome::observe_result);
        Poll::Ready(match (&self.retried_record, result) {
            (Some(record), Ok(certificate)) => compare_content(record, certificate),
            (Some(record), Err(Error::Conflict(it))) => compare_content(record, *it),
            (_, result) => result,
        })
    }
}

fn compare_content(
    record: &Record,
    certificate: CommitCertificate,
) -> Result<CommitCertificate, Error> {
    let request = &certificate.entry.request;
    let content = (request.get_kind(), request.get_trade_id(), request.get_payload());
    if content == (record.kind, &record.trade_id, &record.payload) {
        Ok(certificate)
    } else {
        Err(Error::Conflict(Box::new(certificate)))
    }
}
