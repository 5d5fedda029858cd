//! The signer of a key file.

use aws_lc_rs::error::KeyRejected;
use aws_lc_rs::signature::Ed25519KeyPair;
use futures::future::{self, BoxFuture};
use kiravale_client::{Error, Signer};
use kiravale_types::{PublicKey, Signature};

/// It makes the same signatures as [`kiravale_types::SecretKey`], with faster arithmetic. Signing is
/// the largest cost of a submission (`journal/python-on-the-rust-client.md`).
pub struct KeySigner {
    public_key: PublicKey,
    key_pair: Ed25519KeyPair,
}

impl KeySigner {
    pub fn new(seed: &[u8; 32], public_key: PublicKey) -> Result<Self, KeyRejected> {
        Ok(Self {
            public_key,
            key_pair: Ed25519KeyPair::from_seed_and_public_key(seed, &public_key.0)?,
        })
    }
}

impl Signer for KeySigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        let bytes = self.key_pair.sign(message).as_ref().try_into();
        Box::pin(future::ok(Signature(bytes.expect("an Ed25519 signature has 64 bytes"))))
    }
}
