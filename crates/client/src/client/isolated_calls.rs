//! The calls whose outcome depends only on the ledger.

use std::slice;
use std::time::Duration;

use kiravale_types::stream::{EnvelopeUpdate, StreamUpdate};
use kiravale_types::{CommitCertificate, Request, RequestId, StreamVersion, Timestamp};
use tokio::time::sleep;

use super::{Client, Record};
use crate::Error;
use crate::expiry::RETRY_DELAY;
use crate::ordering::Dependency;

/// The first delay between two look-ups of an `after`. It doubles up to [`RETRY_DELAY`].
const MIN_LOOKUP_DELAY: Duration = Duration::from_millis(20);

impl Client {
    /// Like [`Client::submit`], for a service whose callers share a client. Outside ordered mode, no other
    /// call affects the outcome: `after` names only an id in the ledger. Without `version_observed`, that
    /// record must update each stream whose expected version is above 0, and make no lower version.
    pub async fn submit_isolated(&self, record: Record) -> Result<CommitCertificate, Error> {
        if self.get_identity().config.is_ordered {
            return self.submit(record).await;
        }
        record.check_version_source(|_| false)?;
        let permit = self.0.capacity.clone().acquire_owned().await.map_err(|_| Error::Closed)?;
        let signed = self.sign_record(record.clone(), Dependency::default()).await?;
        if record.streams.iter().any(|it| it.expected_version > Some(0))
            && let Some(after) = record.after.filter(|_| !record.version_observed)
        {
            self.check_source_entry(&record, &signed.request, after).await?;
        }
        self.queue_job(signed, permit.into()).await
    }

    /// Waits until `after` has an entry, and fails if that is no source of the versions that `request`
    /// expects. The validators decide a retry, and the successor of a rejection.
    async fn check_source_entry(
        &self,
        record: &Record,
        request: &Request,
        after: RequestId,
    ) -> Result<(), Error> {
        let find_entry = async |request_id| match self.0.chains.look_up_update(request_id).await {
            Err(Error::Conflict(certificate)) => Ok(Some(certificate.entry.request)),
            Err(Error::PredecessorFailed) => Ok(None),
            result => result.map(|it| Some(it.entry.request)),
        };
        let get_stream = |update: EnvelopeUpdate| (update.owner, update.name_key);
        let mut delay = MIN_LOOKUP_DELAY;
        loop {
            let is_expired = Timestamp::read_system_clock() > request.get_expires_at();
            let (source, own_entry) =
                tokio::join!(find_entry(after), find_entry(record.request_id));
            match (source?, own_entry?) {
                (Some(source), None) if source.get_rejection().is_none() => {
                    let (committee, key) =
                        (self.get_consortium().get_committee(), request.get_key());
                    for update in record.streams.iter().filter(|it| it.expected_version > Some(0)) {
                        let resolved =
                            StreamUpdate::resolve_all(slice::from_ref(update), &committee, &key)?;
                        let is_source = |it: EnvelopeUpdate| {
                            let is_current = |version: StreamVersion| {
                                update.expected_version <= Some(version.0.saturating_add(1))
                            };
                            get_stream(it) == get_stream(resolved[0])
                                && it.expected_version.is_none_or(is_current)
                        };
                        if !source.iter_updates().any(is_source) {
                            return Err(Error::VersionSource(update.name.clone()));
                        }
                    }
                    return Ok(());
                }
                (None, None) if is_expired => return Err(Error::Expired),
                (None, None) => sleep(delay).await,
                _ => return Ok(()),
            }
            delay = RETRY_DELAY.min(2 * delay);
        }
    }
}
