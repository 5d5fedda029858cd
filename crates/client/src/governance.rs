//! Governance entries, the registry, and the download of validator-set changes.

use std::time::Duration;

use bytes::Bytes;
use kiravale_proto::v1::{self, governance_client::GovernanceClient};
use kiravale_types::encoding::decode;
use kiravale_types::governance::{GovernanceEntry, RegistryView};
use kiravale_types::{CommitCertificate, EntryKind, Request};
use tokio::time::sleep;

use crate::connection::{Channel, get_origin};
use crate::{Client, Error, Record, RejectionReason, RequestOutcome, ValidatorClient};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The client keys of a genesis file, or one block of a catch-up response, fit into this.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

impl Client {
    /// Signs and submits `entry`, and retries until it is certified, f + 1 validators reject it, or
    /// it expires. A faulty validator can replay a rejected entry until `request_lifetime` ends.
    pub async fn submit_governance(
        &self,
        entry: &GovernanceEntry,
    ) -> Result<CommitCertificate, Error> {
        self.submit_signed_governance(&self.sign_governance(entry).await?).await
    }

    /// Signs `entry` with a new request id.
    pub async fn sign_governance(&self, entry: &GovernanceEntry) -> Result<Request, Error> {
        let record = Record::new(EntryKind::Governance, "", entry.encode());
        self.sign_record(record, None, None).await
    }

    /// Like [`Client::submit_governance`], for an entry that any governance key has signed.
    pub async fn submit_signed_governance(
        &self,
        request: &Request,
    ) -> Result<CommitCertificate, Error> {
        let submit = |client: ValidatorClient| async move {
            match client.submit_signed(request).await {
                Err(Error::Rejected { reason: RejectionReason::Expired, .. }) => {
                    Ok(Err(Error::new_expired(request.get_expires_at(), request.get_expires_at())))
                }
                Err(Error::Rejected { message, .. }) => Ok(Err(Error::GovernanceRejected(message))),
                result => result.map(Ok),
            }
        };
        let mut was_refused = false;
        loop {
            match self.get_reader().read_until_proven(submit, Result::is_ok).await {
                Ok(Ok(certificate)) => return Ok(certificate),
                // An earlier copy may have revoked its own signer, whose requests are then rejected.
                Ok(Err(error)) => {
                    let outcome = self.get_outcome(request.get_key()).await.ok();
                    return outcome
                        .and_then(RequestOutcome::into_certificate)
                        .filter(|it| it.entry.request.has_same_content(request))
                        .ok_or(error);
                }
                // A key that was just registered may not have reached the first validator.
                Err(error @ Error::Unauthenticated { .. }) if was_refused => return Err(error),
                Err(error) => was_refused = matches!(error, Error::Unauthenticated { .. }),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns one validator's registry, with the client keys of the member `clients_of`. It
    /// reflects every entry that was certified before the call, unless that validator lies.
    pub async fn get_registry(&self, clients_of: Option<&str>) -> Result<RegistryView, Error> {
        let entry_count = self.get_latest_head().await?.map_or(0, |head| head.header.entry_count);
        let read = |client: ValidatorClient| async move {
            let view = client.get_registry(clients_of).await?;
            if view.entry_count < entry_count {
                let cause = format!("its registry reflects fewer than {entry_count} entries");
                return Err(Error::new_unavailable(client.get_validator(), cause));
            }
            Ok(view)
        };
        self.get_reader().read_any(read).await
    }
}

impl ValidatorClient {
    /// Returns this validator's registry, with the client keys of the member `clients_of`.
    pub async fn get_registry(&self, clients_of: Option<&str>) -> Result<RegistryView, Error> {
        let message = v1::GetRegistryRequest { clients_of: clients_of.map(str::to_owned) };
        let call = |channel| async move { build_stub(channel).get_registry(message).await };
        let response = self.call_channel(call).await?;
        decode(&response.view)
            .map_err(|cause| Error::new_invalid_response(self.get_validator(), cause))
    }

    /// Downloads, verifies and adopts the validator-set changes that this validator knows. They prove
    /// themselves, so it may have rotated to a key that the client does not know yet.
    pub async fn fetch_set_changes(&self) -> Result<(), Error> {
        let channel = match Box::pin(self.0.get_channel()).await {
            Ok(channel) => channel,
            Err(_) => Box::pin(self.0.open_unpinned_channel()).await?,
        };
        self.fetch_changes_through(channel).await
    }

    /// Sends one request of the catch-up protocol. Only validators may.
    pub async fn exchange_catch_up(&self, frame: Bytes) -> Result<Bytes, Error> {
        let message = v1::CatchUpFrame { frame };
        let call = |channel| async move { build_stub(channel).exchange_catch_up(message).await };
        Ok(self.call_channel(call).await?.frame)
    }

    /// It keeps to `channel`, because this client's index may name another validator in the next set.
    pub(crate) async fn fetch_changes_through(&self, channel: Channel) -> Result<(), Error> {
        let consortium = &self.0.identity.consortium;
        let reject = |cause: &dyn std::fmt::Display| {
            Error::new_invalid_response(self.get_validator(), cause)
        };
        let mut stub = build_stub(channel);
        loop {
            let mut committee = consortium.get_committee();
            let message = v1::GetSetChangesRequest { known_number: committee.get_number() };
            let changes =
                self.limit_call(stub.get_set_changes(message)).await?.into_inner().changes;
            if changes.is_empty() {
                return Ok(());
            }
            for change in changes {
                let change = decode(&change).map_err(|cause| reject(&cause))?;
                committee = committee.apply_change(&change).map_err(|cause| reject(&cause))?;
            }
            consortium.adopt_committee(committee);
        }
    }
}

pub(crate) fn build_stub(channel: Channel) -> GovernanceClient<Channel> {
    GovernanceClient::with_origin(channel, get_origin())
        .max_decoding_message_size(MAX_RESPONSE_BYTES)
}
