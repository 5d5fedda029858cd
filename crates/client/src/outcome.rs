//! The delivery of a submission's result to its caller.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{CommitCertificate, Digest};
use tokio::sync::{mpsc, oneshot};

use crate::submission::Job;
use crate::verifier::require_record;
use crate::{Error, Record};

/// The future outcome of a request. Dropping it does not withdraw the request. Once every clone of
/// its client and all their submissions are dropped, nothing more is sent, and the outcome is unknown.
#[must_use = "only the outcome tells whether the request was recorded"]
pub struct Submission {
    pub(crate) outcome: oneshot::Receiver<Outcome>,
    /// The record and updates of a retry that shares the request of an earlier call, whose content may differ.
    pub(crate) retried_record: Option<(Record, Vec<EnvelopeUpdate>)>,
    /// Keeps the submitter running while a chain holds the request.
    pub(crate) _jobs: Option<mpsc::UnboundedSender<Job>>,
    /// Keeps the client that has yet to sign the request.
    pub(crate) _client: Option<crate::Client>,
}

pub(crate) type Outcome = Result<CommitCertificate, Error>;

impl Submission {
    pub(crate) fn open_channel() -> (oneshot::Sender<Outcome>, Self) {
        let (sender, outcome) = oneshot::channel();
        (sender, Self { outcome, retried_record: None, _jobs: None, _client: None })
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
            (Some(record), Err(Error::Conflict(it) | Error::StreamRejected(it))) => {
                compare_content(record, *it)
            }
            (_, result) => result,
        })
    }
}

fn compare_content(
    (record, updates): &(Record, Vec<EnvelopeUpdate>),
    certificate: CommitCertificate,
) -> Result<CommitCertificate, Error> {
    let request = &certificate.entry.request;
    let content =
        (request.get_envelope_kind(), request.get_trade_id(), request.get_payload_digest());
    if content == (record.kind, &record.trade_id, Digest::hash_bytes(&record.payload))
        && (request.iter_updates().map(EnvelopeUpdate::strip_proof))
            .eq(updates.iter().map(|update| update.strip_proof()))
    {
        require_record(certificate)
    } else {
        Err(Error::Conflict(Box::new(certificate)))
    }
}
