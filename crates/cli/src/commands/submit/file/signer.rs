//! Tells the requests of this run from those of a concurrent one, which may have equal envelopes.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use kiravale_client::{Error, Signer};
use kiravale_keys::PrivateKey;
use kiravale_types::{PublicKey, RandomizedKey, Signature, Timestamp};
use parking_lot::Mutex;

/// Two runs have the same tag once in this many cases. It delays an expiry by less than 18 minutes.
const TAG_MODULUS_MS: u64 = 1 << 20;

pub struct RunSigner {
    key: Arc<PrivateKey>,
    /// A token has none, because its signatures are deterministic.
    randomized_key: Option<RandomizedKey>,
    /// With a token, each `expires_at` of this run equals it modulo `TAG_MODULUS_MS`.
    expiry_tag: u64,
    /// The result of [`get_prefix`] for each signature that no certificate has shown.
    prefixes: Mutex<HashSet<[u8; 16]>>,
}

impl RunSigner {
    pub fn new(key: &Arc<PrivateKey>) -> Self {
        let randomized_key = match &**key {
            PrivateKey::File(key) => Some(RandomizedKey::new(key)),
            PrivateKey::Token(_) => None,
        };
        Self {
            key: key.clone(),
            randomized_key,
            expiry_tag: rand::random(),
            prefixes: Mutex::default(),
        }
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

    fn choose_expiry(&self, min_expiry: Timestamp) -> Timestamp {
        let delay_ms = match self.randomized_key {
            Some(_) => 0,
            None => self.expiry_tag.wrapping_sub(min_expiry.0) % TAG_MODULUS_MS,
        };
        Timestamp(min_expiry.0.saturating_add(delay_ms))
    }
}

fn get_prefix(signature: &Signature) -> [u8; 16] {
    std::array::from_fn(|index| signature.0[index])
}
