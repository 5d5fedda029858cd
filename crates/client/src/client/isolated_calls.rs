//! The calls whose outcome depends only on the ledger.

use std::sync::Arc;

use kiravale_types::CommitCertificate;

use super::update_calls::look_up_outcome;
use super::{Client, Record};
use crate::Error;
use crate::ordering::{Admission, Dependency};

impl Client {
    /// Like [`Client::submit`], for a service whose callers share a client. Outside ordered mode, no other
    /// call affects the outcome: `after` names only an id in the ledger.
    pub async fn submit_isolated(&self, record: Record) -> Result<CommitCertificate, Error> {
        if self.get_identity().config.is_ordered {
            return self.submit(record).await;
        }
        if record.streams.is_empty() && record.after.is_none() {
            return self.queue_unordered_record(record).await?.await;
        }
        record.check_after()?;
        record.check_version_source(|_| false)?;
        let mut admission = Admission::new(self.0.chains.clone(), Arc::new(record.clone()));
        let permit = self.0.capacity.admit_record(&mut admission).await;
        let signed = self.sign_record(record.clone(), Dependency::default()).await?;
        match Box::pin(admission.await_admission()).await {
            Ok(()) => self.queue_job(signed, permit.into(), None).await,
            Err(error) => look_up_outcome(&self.0.chains, &record, error).await,
        }
    }
}
