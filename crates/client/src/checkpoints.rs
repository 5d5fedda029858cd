//! Collects the validators' signatures of a checkpoint.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_proto::v1;
use kiravale_types::checkpoint::Checkpoint;
use kiravale_types::{PublicKey, Signature};

use crate::{Client, Error, ValidatorClient};

impl Client {
    /// Returns `checkpoint` as a C2SP note with the signatures of f + 1 validators, of which one is
    /// honest and signs only certified history.
    pub async fn sign_checkpoint(&self, checkpoint: &Checkpoint) -> Result<String, Error> {
        let committee = self.get_reader().pool.identity.consortium.get_committee();
        let calls = committee.iter_validators().map(|validator| {
            let key = *committee.get_public_key(validator).expect("the index is of this set");
            let client = self.select_validator(validator);
            async move { Ok((key, client.sign_checkpoint(checkpoint, &key).await?)) }
        });
        let mut calls: FuturesUnordered<_> = calls.collect();
        let (mut signatures, mut last_error) = (Vec::new(), None);
        while signatures.len() < committee.get_weak_quorum() {
            match calls.next().await {
                Some(Ok(signature)) => signatures.push(signature),
                Some(Err(error)) => last_error = Some(error),
                None => return Err(last_error.expect("fewer than f + 1 calls succeeded")),
            }
        }
        Ok(checkpoint.format_note(&signatures))
    }
}

impl ValidatorClient {
    async fn sign_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        key: &PublicKey,
    ) -> Result<Signature, Error> {
        let message = v1::SignCheckpointRequest { size: checkpoint.size };
        let call = self.call(|mut stub| async move { stub.sign_checkpoint(message).await });
        let signature = call.await?.signature;
        // ZIP-215 accepts crafted signatures for which other verifiers refuse the whole note.
        let verifier = UnparsedPublicKey::new(&ED25519, key.0);
        let is_valid = verifier.verify(checkpoint.format_text().as_bytes(), &signature).is_ok();
        let signature = signature[..].try_into().ok().filter(|_| is_valid).map(Signature);
        signature.ok_or_else(|| {
            Error::new_invalid_response(self.get_validator(), "invalid checkpoint signature")
        })
    }
}
