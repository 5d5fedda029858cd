//! Open-loop load and auditors, through the SDK. Nothing here depends on how the validators were
//! started, so it also runs against a cluster that is already up.

mod auditor;
mod generator;
mod requests;
mod worker;

use std::sync::Arc;

use kiravale_client::{Client, ClientConfig, Connector, Consortium, Error};
use kiravale_types::{CommitCertificate, SecretKey, ValidatorIndex};

pub use auditor::{Auditor, AuditorGroup, AuditorProgress, assign_auditor_validators};
pub use generator::{LoadGenerator, LoadSetup};
pub use kiravale_workload::{Arrival, Schedule, rank_members, sample_interarrival_s};
pub use requests::{RequestGenerator, RequestParameters};

use crate::history::PendingSubmission;

/// A client or auditor: its key and its location.
#[derive(Clone)]
pub struct Participant {
    /// A key that the genesis file registers.
    pub key: SecretKey,
    /// The validator that it prefers.
    pub home: ValidatorIndex,
    /// Opens its connections.
    pub connector: Arc<dyn Connector>,
}

impl Participant {
    /// Creates an SDK client whose tasks run on the current runtime.
    pub fn create_client(&self, consortium: &Arc<Consortium>) -> Result<Client, Error> {
        Client::new(consortium.clone(), Arc::new(self.key.clone()), self.build_config())
    }

    fn build_config(&self) -> ClientConfig {
        ClientConfig {
            home: Some(self.home),
            connector: self.connector.clone(),
            // The load is open loop, so the schedule bounds the queue.
            max_pending_requests: 1 << 27,
            ..ClientConfig::default()
        }
    }
}

/// Records the SDK's `result` as the outcome of `pending`.
pub fn record_result(pending: PendingSubmission, result: &Result<CommitCertificate, Error>) {
    match result {
        Ok(certificate) => {
            assert_eq!(certificate.entry.request.get_rejection(), None, "the SDK hid a rejection");
            pending.finish_certified(certificate)
        }
        // The leaf hash covers the outcome, which the checker compares with its model's.
        Err(Error::StreamRejected(rejection)) => {
            assert!(rejection.entry.request.get_rejection().is_some(), "the SDK hid a record");
            pending.finish_certified(rejection)
        }
        Err(Error::Conflict(original)) => pending.finish_conflict(original),
        Err(
            error @ (Error::Invalid(_)
            | Error::SystemKind(_)
            | Error::Expired
            | Error::ClockBehind(_)),
        ) => {
            pending.finish_rejected(error.to_string());
        }
        Err(Error::Refused { retry_after, .. }) => pending.finish_refused(Some(*retry_after)),
        // One validator's error does not prove that the request will never commit (R3).
        Err(_) => drop(pending),
    }
}
