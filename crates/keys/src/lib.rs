//! Opens the key of a client, an auditor or a member's governance, wherever it is stored
//! (`docs/keys.md`).

mod module;
mod pem;
mod secret;
mod token;
mod uri;

use std::ffi::OsString;
use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use kiravale_client::{Error, Signer};
use kiravale_types::key_file::{parse_key_pem, read_public_key_file};
use kiravale_types::{PublicKey, SecretKey, Signature};

pub use self::pem::read_key_pem;
pub use self::token::{RejectedPin, TokenKey};
pub use self::uri::TokenUri;

/// The path of a key file, or a PKCS#11 URI. It is displayed without a PIN.
#[derive(Clone)]
pub struct KeySource(OsString);

/// An open key.
pub enum PrivateKey {
    /// That of a PEM file.
    File(Box<SecretKey>),
    /// One that stays in a PKCS#11 token.
    Token(TokenKey),
}

impl KeySource {
    /// Reads the file, or logs in to the token. It may prompt for a password or PIN.
    pub fn open_key(&self) -> Result<PrivateKey> {
        Ok(match self.get_uri_text() {
            Some(text) => {
                let key = text.parse().and_then(TokenKey::open);
                PrivateKey::Token(key.with_context(|| format!("cannot open key {self}"))?)
            }
            None => PrivateKey::File(Box::new(read_key_pem(self.0.as_ref(), parse_key_pem)?)),
        })
    }

    /// Returns the key if the source is 64 hexadecimal digits or a public key file.
    pub fn read_public_key(&self) -> Result<Option<PublicKey>> {
        let Some(path) = self.get_path() else { return Ok(None) };
        let key = self.0.to_string_lossy().parse().map(Some);
        key.or_else(|_| read_public_key_file(path))
            .with_context(|| format!("{self} is neither 64 hexadecimal digits nor a key file"))
    }

    /// Like [`Self::read_public_key`], and opens a private key for its public half.
    pub fn resolve_public_key(&self) -> Result<PublicKey> {
        self.read_public_key()?.map_or_else(|| Ok(self.open_key()?.get_public_key()), Ok)
    }

    /// Returns the path, unless the source is a URI.
    pub fn get_path(&self) -> Option<&Path> {
        self.get_uri_text().is_none().then(|| self.0.as_ref())
    }

    fn get_uri_text(&self) -> Option<&str> {
        self.0.to_str().filter(|text| uri::strip_scheme(text).is_some())
    }
}

impl From<OsString> for KeySource {
    fn from(argument: OsString) -> Self {
        Self(argument)
    }
}

impl fmt::Display for KeySource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_uri_text() {
            Some(text) => write!(formatter, "{:?}", uri::remove_secrets(text)),
            None => write!(formatter, "{:?}", self.0),
        }
    }
}

impl PrivateKey {
    /// Like [`Signer::sign_message`], but blocks the thread while a token signs.
    pub fn sign_blocking(&self, message: &[u8]) -> Result<Signature> {
        match self {
            Self::File(key) => Ok(key.sign(message)),
            Self::Token(key) => key.sign_blocking(message),
        }
    }

    /// Returns a signer of this key whose calls wait for no backlog of this one's, for a health check.
    pub fn create_probe_signer(self: &Arc<Self>) -> Arc<dyn Signer> {
        match &**self {
            Self::File(_) => self.clone(),
            Self::Token(key) => Arc::new(key.clone_with_own_queue()),
        }
    }

    fn get_signer(&self) -> &dyn Signer {
        match self {
            Self::File(key) => key.as_ref(),
            Self::Token(key) => key,
        }
    }
}

impl Signer for PrivateKey {
    fn get_public_key(&self) -> PublicKey {
        self.get_signer().get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        self.get_signer().sign_message(message)
    }
}
