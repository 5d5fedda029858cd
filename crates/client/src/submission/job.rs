//! A pending request, and the receiver of its outcome.

use std::sync::Arc;

use kiravale_flow::PendingRequest;
use kiravale_types::{CommitCertificate, Request, RequestId, Timestamp};
use tokio::sync::oneshot;

use crate::Error;
use crate::client::CallPermit;
use crate::encryption::SelectedKeys;
use crate::ordering::{Dependency, EntryGuard, ResultSender};
use crate::outcome::Outcome;

#[derive(Clone)]
pub(crate) struct SignedRecord {
    pub request: Request,
    /// Present if this client has encrypted the payload, and so must keep its keys current.
    pub selected_keys: Option<Arc<SelectedKeys>>,
}

/// One submission.
pub(crate) struct Job {
    pub record: SignedRecord,
    pub(super) recipient: Recipient,
}

/// Where the outcome of a [`Job`] goes.
pub(crate) enum Recipient {
    /// The [`ResultSender`] is present if the `after` of an update can name this call.
    Caller(oneshot::Sender<Outcome>, Arc<CallPermit>, Option<Box<ResultSender>>),
    /// The chain holds the permit.
    Chain(EntryGuard),
}

impl Job {
    pub fn new(record: SignedRecord, recipient: Recipient) -> Self {
        Self { record, recipient }
    }

    /// Returns whether an earlier record of its chain has failed, or a new request replaces it.
    pub fn is_withdrawn(&self) -> bool {
        self.get_dependency().is_none()
    }

    /// Returns that of its request, unless it is withdrawn.
    pub fn get_dependency(&self) -> Option<Dependency> {
        match &self.recipient {
            Recipient::Caller(..) => {
                Some(Dependency { after: self.record.request.get_after(), hint: None })
            }
            Recipient::Chain(entry) => entry.get_dependency(),
        }
    }

    /// The callers of a chain hold the queue of jobs open instead.
    pub fn is_awaited(&self) -> bool {
        matches!(&self.recipient, Recipient::Caller(caller, ..) if !caller.is_closed())
    }

    pub fn send_outcome(self, result: Result<CommitCertificate, Error>) {
        match self.recipient {
            Recipient::Caller(caller, permit, result_sender) => {
                if let Some(mut result_sender) = result_sender {
                    result_sender.publish_outcome(&result, None);
                }
                drop(permit);
                // The caller may have dropped its submission.
                let _ = caller.send(result);
            }
            Recipient::Chain(entry) => _ = entry.complete_entry(result),
        }
    }
}

impl PendingRequest for Job {
    fn get_byte_count(&self) -> u64 {
        self.record.request.as_bytes().len() as u64
    }

    fn get_request_id(&self) -> RequestId {
        self.record.request.get_key().request_id
    }

    fn get_predecessor(&self) -> Option<RequestId> {
        self.record.request.get_predecessor()
    }

    fn get_expires_at(&self) -> Timestamp {
        self.record.request.get_expires_at()
    }
}
