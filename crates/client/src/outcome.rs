//! The delivery of a submission's result to its caller.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use kiravale_types::CommitCertificate;
use kiravale_types::stream::{EnvelopeUpdate, StreamUpdate};
use tokio::sync::{mpsc, oneshot};

use crate::connection::Identity;
use crate::submission::Job;
use crate::verifier::require_record;
use crate::{Error, Record};

/// The future outcome of a request. Dropping it does not withdraw the request. Once every clone of
/// its client and all their submissions are dropped, nothing more is sent, and the outcome is unknown.
#[must_use = "only the outcome tells whether the request was recorded"]
pub struct Submission {
    pub(crate) outcome: oneshot::Receiver<Outcome>,
    /// The record to compare with an [`Error::Conflict`], which a look-up returns for any entry with its id.
    pub(crate) record: Option<Box<(Record, Arc<Identity>)>>,
    /// Whether it shares the request of an earlier call, whose content may differ in any outcome.
    pub(crate) is_retry: bool,
    /// Whether a payload that differs from that of `record` only in its line ends is the same content.
    pub(crate) ignores_line_ends: bool,
    /// Keeps the submitter running while a chain holds the request.
    pub(crate) _jobs: Option<mpsc::UnboundedSender<Job>>,
    /// Keeps the client that has yet to sign the request.
    pub(crate) _client: Option<crate::Client>,
}

pub(crate) type Outcome = Result<CommitCertificate, Error>;

impl Submission {
    pub(crate) fn open_channel() -> (oneshot::Sender<Outcome>, Self) {
        let (sender, outcome) = oneshot::channel();
        let submission = Self {
            outcome,
            record: None,
            is_retry: false,
            ignores_line_ends: false,
            _jobs: None,
            _client: None,
        };
        (sender, submission)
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
        let ignores_line_ends = self.ignores_line_ends;
        let compare_content = |expected: &(Record, Arc<Identity>), certificate| {
            compare_content(&expected.0, &expected.1, ignores_line_ends, certificate)
        };
        let result = match (self.record.take(), result) {
            (Some(record), Err(Error::Conflict(it))) => compare_content(&record, *it),
            (Some(record), Err(Error::StreamRejected(it))) if self.is_retry => {
                compare_content(&record, *it)
            }
            (Some(record), Ok(it)) if self.is_retry => compare_content(&record, it),
            (_, result) => result,
        };
        Poll::Ready(result)
    }
}

pub(crate) fn send_outcome(callers: Vec<oneshot::Sender<Outcome>>, outcome: Outcome) {
    let outcomes = std::iter::repeat_n(outcome, callers.len());
    for (caller, outcome) in callers.into_iter().zip(outcomes) {
        // The caller may have dropped its submission.
        let _ = caller.send(outcome);
    }
}

/// Returns the outcome of `record`, whose id has the entry of `certificate`.
pub(crate) fn compare_content(
    record: &Record,
    identity: &Identity,
    ignores_line_ends: bool,
    certificate: CommitCertificate,
) -> Result<CommitCertificate, Error> {
    let request = &certificate.entry.request;
    if (request.get_envelope_kind(), request.get_trade_id()) == (record.kind, &record.trade_id)
        && (identity.has_same_payload(record, request)
            || ignores_line_ends && identity.has_same_text(record, request))
        && let Ok(updates) = StreamUpdate::resolve_all(
            &record.streams,
            &identity.consortium.get_committee(),
            &request.get_key(),
        )
        && (request.iter_updates().map(EnvelopeUpdate::to_content))
            .eq(updates.iter().map(|update| update.to_content()))
    {
        require_record(certificate)
    } else {
        Err(Error::Conflict(Box::new(certificate)))
    }
}
