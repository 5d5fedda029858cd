//! Tells the requests of this run from those of a concurrent one, which may have equal envelopes.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use kiravale_client::{Error, Signer};
use kiravale_keys::PrivateKey;
use kiravale_types::{PublicKey, RandomizedKey, Signature};
use parking_lot::Mutex;

pub struct RunSigner {
    key: Arc<PrivateKey>,
    /// A token has none. Its signatures are deterministic, so concurrent runs may both count a row as
    /// new, which is still recorded once.
    randomized_key: Option<RandomizedKey>,
    /// The result of [`get_prefix`] for each signature that no certificate has shown.
    prefixes: Mutex<HashSet<[u8; 16]>>,
}

impl RunSigner {
    pub fn new(key: &Arc<PrivateKey>) -> Self {
        let randomized_key = match &**key {
            PrivateKey::File(key) => Some(RandomizedKey::new(key)),
            PrivateKey::Token(_) => None,
        };
        Self { key: key.clone(), randomized_key, prefixes: Mutex::default() }
    }

    pub fn has_signature(&self, signature: &Signature) -> bool {
        self.prefixes.lock().contains(&get_prefix(signature))
    }

    /// Returns whether this signer has made `signature`, and forgets it.
    pub fn take_signature(&self, signature: &Signature) -> bool {
        self.prefixes.lock().remove(&get_prefix(signature))
    }
}

impl Signer for RunSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        Box::pin(async move {
            let signature = match &self.randomized_key {
                Some(key) => key.sign_message(message),
                None => self.key.sign_message(message).await?,
            };
            self.prefixes.lock().insert(get_prefix(&signature));
            Ok(signature)
        })
    }
}

fn get_prefix(signature: &Signature) -> [u8; 16] {
    std::array::from_fn(|index| signature.0[index])
}
