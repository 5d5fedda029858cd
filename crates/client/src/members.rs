//! The member of a key. One validator's proof suffices, and the answer never changes (G6).

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kiravale_proto::v1;
use kiravale_types::encoding::decode;
use kiravale_types::{CommitCertificate, PublicKey, Request, RequestKey};

use crate::governance::build_stub;
use crate::{Client, Error, ValidatorClient};

/// The most proofs that one call requests at once.
const MAX_CONCURRENT_PROOF_COUNT: usize = 16;

impl Client {
    /// Returns the member that holds or held `key`, or `None` if f + 1 validators know none.
    pub async fn find_member(&self, key: PublicKey) -> Result<Option<String>, Error> {
        if let Some(member) = self.get_consortium().find_member(&key) {
            return Ok(Some(member));
        }
        let read = |client: ValidatorClient| async move { client.find_member(key).await };
        self.get_reader().read_until_proven(read, Option::is_some).await
    }

    /// Calls [`Client::find_member`] for each of `keys`, so that [`crate::Consortium::find_member`]
    /// knows their members.
    pub async fn fetch_members(&self, keys: BTreeSet<PublicKey>) -> Result<(), Error> {
        let fetch = |key| async move { self.find_member(key).await.map(drop) };
        stream::iter(keys).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_PROOF_COUNT, fetch).await
    }
}

impl ValidatorClient {
    /// Returns the member that holds or held `key`. `None` is only this validator's claim.
    pub async fn find_member(&self, key: PublicKey) -> Result<Option<String>, Error> {
        let (consortium, validator) = (&self.0.identity.consortium, self.get_validator());
        if let Some(member) = consortium.find_member(&key) {
            return Ok(Some(member));
        }
        let message = v1::GetMemberProofRequest { key: Bytes::copy_from_slice(&key.0) };
        let call = |channel| async move { build_stub(channel).get_member_proof(message).await };
        let entries = Box::pin(self.call_channel(call)).await?.entries;
        let proof: Result<Vec<CommitCertificate>, _> =
            entries.iter().map(|it| decode(it)).collect();
        let proof = proof.map_err(|cause| Error::new_invalid_response(validator, cause))?;
        let member = consortium.add_member_proof(key, proof);
        member.map_err(|cause| Error::new_invalid_response(validator, cause))
    }

    /// Fetches the proofs that show whether `first` and `second` are keys of one member.
    pub(crate) async fn fetch_member_pair(
        &self,
        first: PublicKey,
        second: PublicKey,
    ) -> Result<(), Error> {
        futures::try_join!(self.find_member(first), self.find_member(second)).map(drop)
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
