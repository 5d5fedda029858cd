//! The delivery of a submission's result to its caller.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use kiravale_types::CommitCertificate;
use tokio::sync::{mpsc, oneshot};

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
}

pub(crate) type Outcome = Result<CommitCertificate, Error>;

impl Submission {
    pub(crate) fn open_channel() -> (oneshot::Sender<Outcome>, Self) {
        let (sender, outcome) = oneshot::channel();
        (sender, Self { outcome, retried_record: None, _jobs: None })
    }

    pub(crate) fn from_outcome(outcome: Outcome) -> Self {
        let (sender, submission) = Self::open_channel();
        let _ = sender.send(outcome);
        submission
    }
}

impl Future for Submission {
    type Output = Result<CommitCertificate, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = ready!(self.outcome.poll_unpin(context)).unwrap_or(Err(Error::Closed));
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
