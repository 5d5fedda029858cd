//! The member of a key. One validator's proof suffices, and the answer never changes (G6).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use kiravale_proto::v1;
use kiravale_types::encoding::decode;
use kiravale_types::{
    CommitCertificate, Entry, EntryKind, Height, PublicKey, Request, RequestId, RequestKey, Role,
};

use crate::governance::{build_stub, merge_lists};
use crate::reads::{Reader, get_height, read_at_height};
use crate::tasks::run_in_task;
use crate::{Client, Error, RequestOutcome, ValidatorClient};

/// Below a validator's limit of calls per connection.
const MAX_CONCURRENT_READ_COUNT: usize = 32;

impl Client {
    /// Returns the member that holds or held `key`, or `None` if the ledger names none.
    pub async fn find_member(&self, key: PublicKey) -> Result<Option<String>, Error> {
        self.get_reader().confirm_absence(|| self.find_known_member(key), Option::is_none).await
    }

    /// Returns `None` if f + 1 validators, which may lag, know no member of `key`.
    async fn find_known_member(&self, key: PublicKey) -> Result<Option<String>, Error> {
        self.find_member_at_height(key, Height(0)).await
    }

    /// Like [`Self::find_known_member`], but those validators must have the block at `height`.
    async fn find_member_at_height(
        &self,
        key: PublicKey,
        height: Height,
    ) -> Result<Option<String>, Error> {
        if let Some(member) = self.get_consortium().find_member(&key) {
            return Ok(Some(member));
        }
        let reader = self.get_reader().clone();
        run_in_task(async move { reader.query_member(key, height).await }).await
    }

    /// Fetches the proofs that [`crate::Consortium::find_member`] needs for the signers of `entries`.
    pub fn fetch_members<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> BoxFuture<'_, Result<(), Error>> {
        let consortium = self.get_consortium();
        let signers = (entries.into_iter())
            .map(|it| (it.request.get_client(), (it.request.get_envelope_kind(), it.height)));
        let mut keys: BTreeMap<_, _> = signers.collect();
        keys.retain(|key, _| consortium.find_member(key).is_none());
        Box::pin(async move {
            if keys.is_empty() {
                return Ok(());
            }
            let client = self.clone();
            run_in_task(async move {
                let _guard = client.get_consortium().member_fetch_lock.lock().await;
                read_concurrently(keys, |(key, (kind, height))| {
                    client.fetch_signer(key, kind, height)
                })
                .await
                .map(drop)
            })
            .await
        })
    }

    /// Returns `certificate` in version 2, which proves the entry, its member and the validator set
    /// from the genesis file alone.
    pub async fn attribute_certificate(
        &self,
        certificate: CommitCertificate,
    ) -> Result<CommitCertificate, Error> {
        self.fetch_members([&certificate.entry]).await?;
        Ok(self.get_consortium().attribute_certificate(certificate))
    }

    /// Returns the records with `request_id` of this client's member or, if its key has no member as
    /// an auditor's has none, of all members. They are in ledger order.
    pub async fn find_request(
        &self,
        request_id: RequestId,
    ) -> Result<Vec<CommitCertificate>, Error> {
        let client = self.get_reader().pool.identity.signer.get_public_key();
        let record = self.get_outcome(RequestKey { client, request_id }).await?.into_certificate();
        // Only a client key's look-up covers the other keys of its member.
        let role = self.get_consortium().get_initial_role(&client);
        if record.is_some() || matches!(role, Some(Role::Client { .. })) {
            return Ok(Vec::from_iter(record));
        }
        match self.find_known_member(client).await? {
            Some(name) => run_in_task(self.clone().search_member(name, request_id))
                .await
                .map(sort_entries)
                .and_then(select_records),
            None => self.search_request_id(request_id).await,
        }
    }

    /// Returns the records of all members that have `request_id`, in ledger order.
    pub async fn search_request_id(
        &self,
        request_id: RequestId,
    ) -> Result<Vec<CommitCertificate>, Error> {
        self.search_request_entries(request_id).await.and_then(select_records)
    }

    /// Returns the records and the rejections of all members that have `request_id`, in ledger order.
    pub async fn search_request_entries(
        &self,
        request_id: RequestId,
    ) -> Result<Vec<CommitCertificate>, Error> {
        self.get_reader().confirm_head().await?;
        // Any of the f + 1 answers may reveal a later validator set, and with it further members.
        self.get_reader().read_within_one_set(|| self.search_known_members(request_id)).await
    }

    async fn search_known_members(
        &self,
        request_id: RequestId,
    ) -> Result<Vec<CommitCertificate>, Error> {
        // The registries must reflect at least this head.
        self.get_head().await?;
        let committee = self.get_consortium().get_committee();
        let names: BTreeSet<_> = committee
            .iter_sets()
            .flat_map(|set| set.get_validators())
            .map(|it| it.name.clone())
            .collect();
        let records = read_concurrently(names, |name| {
            run_in_task(self.clone().search_member(name, request_id))
        })
        .await?;
        Ok(sort_entries(records.concat()))
    }

    /// The signer of a record has a member, so a validator that knows none is behind or faulty.
    async fn fetch_signer(
        &self,
        key: PublicKey,
        kind: EntryKind,
        height: Height,
    ) -> Result<(), Error> {
        // An auditor also signs governance entries, so a denial counts from a validator that has the entry.
        if kind == EntryKind::Governance {
            return self.find_member_at_height(key, height).await.map(drop);
        }
        if kind.is_system() {
            return self.find_known_member(key).await.map(drop);
        }
        let read = move |client: ValidatorClient| async move {
            let cause = format!("it knows no member of key {key}");
            client
                .fetch_member(key, true)
                .await?
                .ok_or(Error::new_unavailable(client.get_validator(), cause))
        };
        self.get_reader().read_any(read).await.map(drop)
    }

    async fn search_member(
        self,
        name: String,
        request_id: RequestId,
    ) -> Result<Vec<CommitCertificate>, Error> {
        let name = &name;
        let head = self.get_consortium().get_newest_head();
        let entry_count = head.map_or(0, |head| head.header.entry_count);
        let read = |client: ValidatorClient| async move {
            Ok(client.query_registry(Some(name), entry_count).await?.1)
        };
        let clients = self.read_until_agreed(read, merge_lists).await?;
        let look_up = |client| {
            self.get_reader()
                .get_outcome_at_confirmed_head(RequestKey { client, request_id })
                .map_ok(RequestOutcome::into_certificate)
        };
        if clients.is_empty() || look_up(clients[0]).await?.is_none() {
            return Ok(Vec::new());
        }
        // Release 0.1.0 may have recorded the id under each key.
        Ok(read_concurrently(clients, look_up).await?.into_iter().flatten().collect())
    }
}

impl Reader {
    /// Makes the consortium know the member of `key`, if it has one. A look-up can then name it to every
    /// validator, whereas one that withholds the proof could sign a true denial by key alone.
    pub(crate) async fn resolve_member(
        self: &Arc<Self>,
        key: PublicKey,
        has_retries: bool,
    ) -> Result<(), Error> {
        let consortium = &self.pool.identity.consortium;
        if consortium.get_initial_role(&key).is_some() || consortium.find_member(&key).is_some() {
            return Ok(());
        }
        let read = |client: ValidatorClient| async move { client.fetch_member(key, true).await };
        match has_retries {
            true => self
                .confirm_absence(|| self.query_member(key, Height(0)), Option::is_none)
                .await
                .map(drop),
            false => self.call_until_proven(read, Option::is_some).await.map(drop),
        }
    }

    /// Returns `None` if f + 1 validators know no member of `key` at `height` and at the last linearizable read.
    async fn query_member(&self, key: PublicKey, height: Height) -> Result<Option<String>, Error> {
        let read = |client: ValidatorClient| async move {
            let member = client.fetch_member(key, true).await?;
            let min_height = height.max(self.get_min_height());
            if member.is_some() || min_height == Height(0) {
                return Ok(member);
            }
            // The response has no head, so a denial counts only after one that is recent enough.
            let read_head = |client: ValidatorClient| async move { client.get_head().await };
            read_at_height(min_height, client.clone(), read_head, get_height).await?;
            client.fetch_member(key, true).await
        };
        self.read_until_proven(read, Option::is_some).await
    }
}

impl ValidatorClient {
    /// Returns the member that holds or held `key`. `None` is only this validator's claim.
    pub async fn find_member(&self, key: PublicKey) -> Result<Option<String>, Error> {
        self.fetch_member(key, self.allows_stale_reads()).await
    }

    async fn fetch_member(
        &self,
        key: PublicKey,
        allow_stale: bool,
    ) -> Result<Option<String>, Error> {
        let (consortium, validator) = (&self.0.identity.consortium, self.get_validator());
        if let Some(member) = consortium.find_member(&key) {
            return Ok(Some(member));
        }
        let message =
            v1::GetMemberProofRequest { key: Bytes::copy_from_slice(&key.0), allow_stale };
        let call = |channel| async move { build_stub(channel).get_member_proof(message).await };
        let entries = Box::pin(self.call_channel(call)).await?.entries;
        let proof: Result<Vec<CommitCertificate>, _> =
            entries.iter().map(|it| decode(it)).collect();
        let proof = proof.map_err(|cause| Error::new_invalid_response(validator, cause))?;
        // Evidence has room for one head (T2).
        if proof.iter().any(|it| it.head != proof[0].head) {
            return Err(Error::new_invalid_response(validator, "member proof has several heads"));
        }
        let member = consortium.add_member_proof(key, proof);
        member.map_err(|cause| Error::new_invalid_response(validator, cause))
    }

    /// Fetches the proofs that show whether `first` and `second` are keys of one member.
    pub(crate) async fn fetch_member_pair(
        &self,
        first: PublicKey,
        second: PublicKey,
    ) -> Result<(), Error> {
        futures::try_join!(self.fetch_member(first, true), self.fetch_member(second, true))
            .map(drop)
    }

    /// Fails unless this validator proves that `recorded` identifies the request `expected` (R2).
    pub(crate) async fn verify_same_request(
        &self,
        expected: RequestKey,
        recorded: &Request,
    ) -> Result<(), Error> {
        if expected.client != recorded.get_client() {
            self.fetch_member_pair(expected.client, recorded.get_client()).await?;
        }
        let is_same = self.0.identity.consortium.is_same_request(&expected, recorded);
        let cause = "certificate is for another entry";
        is_same
            .then_some(())
            .ok_or_else(|| Error::new_invalid_response(self.get_validator(), cause))
    }
}

fn sort_entries(mut entries: Vec<CommitCertificate>) -> Vec<CommitCertificate> {
    entries.sort_by_key(|it| it.entry.position);
    entries.dedup_by_key(|it| it.entry.position);
    entries
}

/// It omits rejections, and fails with the last one if there is no record.
fn select_records(entries: Vec<CommitCertificate>) -> Result<Vec<CommitCertificate>, Error> {
    let (records, mut rejections): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|it| it.entry.request.get_rejection().is_none());
    if let Some(rejection) = rejections.pop().filter(|_| records.is_empty()) {
        return Err(Error::StreamRejected(Box::new(rejection)));
    }
    Ok(records)
}

/// Returns the results of `read` for each of `inputs`, in any order.
async fn read_concurrently<Input, Output, Read: Future<Output = Result<Output, Error>>>(
    inputs: impl IntoIterator<Item = Input>,
    read: impl FnMut(Input) -> Read,
) -> Result<Vec<Output>, Error> {
    stream::iter(inputs).map(read).buffer_unordered(MAX_CONCURRENT_READ_COUNT).try_collect().await
}
