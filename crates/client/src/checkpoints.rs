//! Collects the validators' signatures of a checkpoint.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use kiravale_proto::v1;
use kiravale_types::checkpoint::Checkpoint;
use kiravale_types::{PublicKey, Signature};

use crate::hedged_calls::HedgedCalls;
use crate::tasks::run_in_task;
use crate::{Client, Error, ValidatorClient};

impl Client {
    /// Returns `checkpoint` as a C2SP note with the signatures of f + 1 validators, of which one is
    /// honest and signs only certified history.
    pub async fn sign_checkpoint(&self, checkpoint: &Checkpoint) -> Result<String, Error> {
        let (client, checkpoint) = (self.clone(), *checkpoint);
        run_in_task(async move {
            client.get_reader().retry_read(|| client.collect_signatures(&checkpoint)).await
        })
        .await
    }

    async fn collect_signatures(&self, checkpoint: &Checkpoint) -> Result<String, Error> {
        let (reader, committee) = (self.get_reader(), self.get_consortium().get_committee());
        let sign = |client: ValidatorClient| {
            let key = committee.get_public_key(client.get_validator());
            let key = *key.expect("the index is of this set");
            async move { Ok((key, client.sign_checkpoint(checkpoint, &key).await?)) }
        };
        let mut calls = HedgedCalls::new(&reader.pool, committee.iter_validators().collect(), sign);
        let (mut signatures, mut errors) = (Vec::new(), Vec::new());
        while signatures.len() < committee.get_weak_quorum() {
            match calls.receive_result(committee.get_size()).await {
                Some((Ok(signature), _)) => signatures.push(signature),
                Some((Err(error), _)) => errors.push(error),
                None => return Err(reader.choose_error(errors)),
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
