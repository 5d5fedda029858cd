//! Governance entries, the registry, and the download of validator-set changes.

mod agreement;
mod submission;

use futures::TryFutureExt;
use kiravale_proto::v1::{self, governance_client::GovernanceClient};
use kiravale_proto::{KEY_SUCCESSION_HEADER, KeySuccession};
use kiravale_types::encoding::decode;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, RegistryView};
use kiravale_types::{CommitCertificate, Digest, EntryKind, PublicKey, Request};
use tonic::{Code, Status};

pub(crate) use self::agreement::merge_lists;
use self::agreement::merge_views;
use self::submission::GovernanceSubmission;
use crate::connection::{Channel, get_origin};
use crate::hedged_calls::HedgedCalls;
use crate::tasks::run_in_task;
use crate::verifier::check_content;
use crate::{Client, Error, Record, ValidatorClient};

/// The client keys of a genesis file, or one block of a catch-up response, fit into this.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

impl Client {
    /// Signs and submits `entry`, and retries until it is certified, rejected and canceled, or proven
    /// expired (R3). After [`Error::Unauthenticated`] the outcome is unknown, because the entry itself
    /// may have revoked this client's key.
    pub async fn submit_governance(
        &self,
        entry: &GovernanceEntry,
    ) -> Result<CommitCertificate, Error> {
        self.submit_signed_governance(&self.sign_governance(entry).await?).await
    }

    /// Signs `entry` with a new request id.
    pub async fn sign_governance(&self, entry: &GovernanceEntry) -> Result<Request, Error> {
        let record = Record::new(EntryKind::Governance, "", entry.encode());
        Ok(self.sign_record(record, Default::default()).await?.request)
    }

    /// Like [`Client::submit_governance`], for an entry that any governance key has signed.
    pub async fn submit_signed_governance(
        &self,
        request: &Request,
    ) -> Result<CommitCertificate, Error> {
        self.submit_or_cancel_governance(request, None).await
    }

    /// Like [`Client::submit_signed_governance`]. A rejection is final only once a
    /// [`GovernanceEntry::Cancel`] with the signer and request id of `request` is recorded. Without
    /// such a `cancellation`, this client signs one if it has signed `request`.
    pub async fn submit_or_cancel_governance(
        &self,
        request: &Request,
        cancellation: Option<Request>,
    ) -> Result<CommitCertificate, Error> {
        let submit = async |request: &Request| {
            Box::pin(GovernanceSubmission::new(self.get_reader(), request).wait_for_outcome()).await
        };
        let payload = GovernanceEntry::Cancel.encode();
        let decide_outcome = |recorded: CommitCertificate, reason: String| {
            let entry = &recorded.entry.request;
            let is_cancellation = entry.get_key() == request.get_key()
                && entry.get_kind() == EntryKind::Governance
                && entry.get_payload() == payload;
            match is_cancellation {
                true => Err(Error::GovernanceRejected(reason)),
                false => check_content(request, recorded),
            }
        };
        let reason = match submit(request).await {
            Err(Error::GovernanceUndecided(reason)) => reason,
            Err(Error::Conflict(recorded)) => {
                return decide_outcome(*recorded, "an earlier submission has canceled it".into());
            }
            outcome => return outcome,
        };
        let key = self.get_reader().pool.identity.signer.get_public_key();
        let cancellation = match cancellation.filter(|it| it.get_key() == request.get_key()) {
            Some(cancellation) => cancellation,
            None if key == request.get_client() && is_member_entry(request) => {
                let record = Record::new(EntryKind::Governance, "", payload.clone());
                let record = Record { request_id: request.get_key().request_id, ..record };
                let result =
                    self.sign_record(record, Default::default()).await.map(|it| it.request);
                result.map_err(|error| Error::GovernanceUndecided(format!("{reason}; {error}")))?
            }
            None => return Err(Error::GovernanceUndecided(reason)),
        };
        match submit(&cancellation).await {
            Ok(recorded) => decide_outcome(recorded, reason),
            Err(Error::Conflict(recorded)) => decide_outcome(*recorded, reason),
            Err(_) => Err(Error::GovernanceUndecided(reason)),
        }
    }

    /// Returns the registry, with the client keys of the member `clients_of`. f + 1 validators report
    /// each part. It reflects every entry that was certified before the call, and perhaps later ones.
    pub async fn get_registry(&self, clients_of: Option<&str>) -> Result<RegistryView, Error> {
        let entry_count = self.get_latest_head().await?.map_or(0, |head| head.header.entry_count);
        let (client, clients_of) = (self.clone(), clients_of.map(str::to_owned));
        run_in_task(async move {
            let clients_of = clients_of.as_deref();
            let read = |client: ValidatorClient| async move {
                client.get_current_registry(clients_of, entry_count).await
            };
            client.read_until_agreed(read, merge_views).await
        })
        .await
    }

    /// Returns the action of the open proposal `id`, or `None` if f + 1 validators lack it at the
    /// latest head. The id covers the action, so one validator's answer proves it.
    pub async fn find_proposed_action(
        &self,
        id: Digest,
    ) -> Result<Option<GovernanceAction>, Error> {
        let entry_count = self.get_latest_head().await?.map_or(0, |head| head.header.entry_count);
        let read = move |client: ValidatorClient| async move {
            let proposals = client.get_current_registry(None, entry_count).await?.proposals;
            Ok(proposals.into_iter().find(|it| it.get_id() == id).map(|it| it.action))
        };
        let reader = self.get_reader().clone();
        run_in_task(async move { reader.read_until_proven(read, Option::is_some).await }).await
    }

    /// Calls all validators at once, until `merge`, given their answers and f, returns a result.
    pub(crate) async fn read_until_agreed<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(ValidatorClient) -> F,
        merge: fn(&[T], usize) -> Option<T>,
    ) -> Result<T, Error> {
        let attempt = || async {
            let committee = self.get_consortium().get_committee();
            let validators = committee.iter_validators().collect();
            let mut calls = HedgedCalls::new(&self.get_reader().pool, validators, &read);
            let (mut answers, mut refusals) = (Vec::new(), Vec::new());
            while let Some((result, _)) = calls.receive_result(committee.get_size()).await {
                match result {
                    Ok(answer) => answers.push(answer),
                    Err(error) => refusals.extend(Some(error).filter(Error::is_over_budget)),
                }
                if let Some(answer) = merge(&answers, committee.get_fault_limit()) {
                    return Ok(answer);
                }
            }
            if refusals.len() >= committee.get_weak_quorum() {
                return Err(self.get_reader().choose_error(refusals));
            }
            let validator = self.get_reader().preferred.lock().get_validator();
            let cause = "fewer than f + 1 validators report the same registry";
            Err(Error::new_unavailable(validator, cause))
        };
        self.get_reader().retry_read(attempt).await
    }
}

impl ValidatorClient {
    /// Returns this validator's registry, with the client keys of the member `clients_of`.
    pub async fn get_registry(&self, clients_of: Option<&str>) -> Result<RegistryView, Error> {
        Ok(self.query_registry(clients_of, 0).await?.0)
    }

    /// The result has exactly `entry_count`, so that equal registries at later heads compare equal.
    async fn get_current_registry(
        &self,
        clients_of: Option<&str>,
        entry_count: u64,
    ) -> Result<RegistryView, Error> {
        let (view, _) = self.query_registry(clients_of, entry_count).await?;
        Ok(RegistryView { entry_count, ..view }.clear_counters())
    }

    /// Returns the registry, and every client key that the member `clients_of` holds or held. It
    /// fails unless they reflect `min_entry_count` entries or more.
    pub(crate) async fn query_registry(
        &self,
        clients_of: Option<&str>,
        min_entry_count: u64,
    ) -> Result<(RegistryView, Vec<PublicKey>), Error> {
        let message = v1::GetRegistryRequest { clients_of: clients_of.map(str::to_owned) };
        let call = |channel| async move { build_stub(channel).get_registry(message).await };
        let response = self.call_channel(call).await?;
        let view: RegistryView = decode(&response.view)
            .map_err(|cause| Error::new_invalid_response(self.get_validator(), cause))?;
        if view.entry_count < min_entry_count {
            let cause = format!("its registry reflects fewer than {min_entry_count} entries");
            return Err(Error::new_unavailable(self.get_validator(), cause));
        }
        Ok((view, response.all_clients.as_chunks().0.iter().copied().map(PublicKey).collect()))
    }

    /// Downloads, verifies and adopts the validator-set changes that this validator knows. They prove
    /// themselves, so it may have rotated to a key that the client does not know yet. It fails with
    /// [`Error::Unauthenticated`] only if the server proves that it has or had the known key.
    pub async fn fetch_set_changes(&self) -> Result<(), Error> {
        let channel = match Box::pin(self.0.get_channel()).await {
            Ok(channel) => channel,
            Err(_) => Box::pin(self.0.open_unpinned_channel()).await?,
        };
        self.fetch_changes_through(channel).await
    }

    /// It keeps to `channel`, because this client's index may name another validator in the next set.
    pub(crate) async fn fetch_changes_through(&self, channel: Channel) -> Result<(), Error> {
        let consortium = &self.0.identity.consortium;
        let reject = |cause: &dyn std::fmt::Display| {
            Error::new_invalid_response(self.get_validator(), cause)
        };
        let (server_key, mut stub) = (channel.server_key, build_stub(channel));
        loop {
            let mut committee = consortium.get_committee();
            let message = v1::GetSetChangesRequest { known_number: committee.get_number() };
            let call = stub.get_set_changes(message);
            let call = call.map_err(|status| self.authenticate_refusal(status, server_key));
            let changes = self.limit_call(call).await?.into_inner().changes;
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

    /// Returns `status`, unless it is a refusal of the token and `server_key` is neither the known key
    /// nor its proven successor.
    fn authenticate_refusal(&self, status: Status, server_key: PublicKey) -> Status {
        let header = status.metadata().get_bin(KEY_SUCCESSION_HEADER);
        let succession: KeySuccession =
            header.and_then(|value| decode(&value.to_bytes().ok()?).ok()).unwrap_or_default();
        let ledger_id = self.0.identity.consortium.get_ledger_id();
        let is_predecessor = |key| succession.find_latest_key(ledger_id, key) == server_key;
        if status.code() != Code::Unauthenticated
            || self.0.get_server_key().is_ok_and(is_predecessor)
        {
            return status;
        }
        Status::unavailable("a server with an unknown key refused the access token")
    }
}

/// Returns whether `request` is an entry of a governance key. A validator key cannot cancel.
fn is_member_entry(request: &Request) -> bool {
    !GovernanceEntry::decode(request.get_payload()).is_ok_and(|it| it.is_validator_entry())
}

pub(crate) fn build_stub(channel: Channel) -> GovernanceClient<Channel> {
    GovernanceClient::with_origin(channel, get_origin())
        .max_decoding_message_size(MAX_RESPONSE_BYTES)
}
