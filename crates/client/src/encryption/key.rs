//! Private encryption keys, their files, and HPKE (RFC 9180), which rustls implements on AWS-LC.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use aws_lc_rs::agreement::{PrivateKey, X25519};
use kiravale_types::encrypted_payload::{ENCAPSULATED_KEY_BYTES, KeyId};
use kiravale_types::governance::EncryptionPublicKey;
use kiravale_types::key_file::{read_private_pem, write_private_pem};
use pkcs8::der::asn1::OctetStringRef;
use pkcs8::der::{Decode, Encode, EncodePem};
use pkcs8::{
    AlgorithmIdentifierRef, Document, ObjectIdentifier, PrivateKeyInfoRef, SecretDocument,
    SubjectPublicKeyInfoRef,
};
use tokio_rustls::rustls::crypto::aws_lc_rs::hpke::DH_KEM_X25519_HKDF_SHA256_CHACHA20_POLY1305 as SUITE;
use tokio_rustls::rustls::crypto::hpke::{EncapsulatedSecret, Hpke, HpkePrivateKey, HpkePublicKey};

/// RFC 8410, section 3.
const X25519_ALGORITHM: AlgorithmIdentifierRef =
    AlgorithmIdentifierRef { oid: ObjectIdentifier::new_unwrap("1.3.101.110"), parameters: None };

/// An X25519 private key. Its `Debug` output shows only the public key.
#[derive(Clone)]
pub struct EncryptionKey {
    secret: Arc<HpkePrivateKey>,
    public_key: EncryptionPublicKey,
    pub(super) id: KeyId,
}

impl EncryptionKey {
    /// Generates a random key.
    pub fn generate() -> Self {
        Self::from_bytes(generate_secret())
    }

    /// Returns the key with the scalar `bytes` (RFC 7748).
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let key = PrivateKey::from_private_key(&X25519, &bytes).expect("any 32 bytes are a key");
        let public_key = key.compute_public_key().expect("every key has a public key");
        let public_key: EncryptionPublicKey =
            public_key.as_ref().try_into().expect("an X25519 key has 32 bytes");
        let secret = Arc::new(bytes.to_vec().into());
        Self { secret, public_key, id: public_key.compute_id() }
    }

    /// Parses a key in PKCS#8 PEM format.
    pub fn from_pem(pem: &str) -> io::Result<Self> {
        let message = "expected an X25519 key in PKCS#8 PEM format, as `kiravale keygen --encryption` writes it";
        Self::parse_pem(pem).ok_or(io::Error::new(io::ErrorKind::InvalidData, message))
    }

    /// Parses a public key as `openssl pkey -pubout` writes it, or else a private key for its public half.
    pub fn parse_public_key(pem: &str) -> io::Result<EncryptionPublicKey> {
        let Ok(("PUBLIC KEY", document)) = Document::from_pem(pem) else {
            return Self::from_pem(pem).map(|key| key.public_key);
        };
        let info = document.decode_msg::<SubjectPublicKeyInfoRef>().ok();
        let info = info.filter(|info| info.algorithm == X25519_ALGORITHM);
        let key = info.and_then(|info| info.subject_public_key.as_bytes()?.try_into().ok());
        key.ok_or(io::Error::new(io::ErrorKind::InvalidData, "expected an X25519 public key"))
    }

    /// Reads a key file, with the checks of [`kiravale_types::key_file::read_key_file`].
    pub fn read_file(path: &Path) -> io::Result<Self> {
        read_private_pem(path).and_then(|pem| Self::from_pem(&pem)).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read encryption key {path:?}: {error}"))
        })
    }

    /// Writes the key to a new file that only its owner can read. It fails if `path` exists.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        write_private_pem(path, &self.format_pem().map_err(io::Error::other)?)
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> EncryptionPublicKey {
        self.public_key
    }

    /// Reverses [`seal_message`].
    pub(super) fn open_message(&self, info: &[u8], aad: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (encapsulated_key, ciphertext) = sealed.split_at_checked(ENCAPSULATED_KEY_BYTES)?;
        let encapsulated_key = EncapsulatedSecret(encapsulated_key.to_vec());
        SUITE.open(&encapsulated_key, info, aad, ciphertext, &self.secret).ok()
    }

    fn parse_pem(pem: &str) -> Option<Self> {
        let (_, document) = SecretDocument::from_pem(pem).ok()?;
        let info: PrivateKeyInfoRef = document.decode_msg().ok()?;
        let scalar = <&OctetStringRef>::from_der(info.private_key.as_bytes()).ok()?;
        let bytes = scalar.as_bytes().try_into().ok()?;
        (info.algorithm == X25519_ALGORITHM).then(|| Self::from_bytes(bytes))
    }

    fn format_pem(&self) -> pkcs8::der::Result<String> {
        let scalar = OctetStringRef::new(self.secret.secret_bytes())?.to_der()?;
        PrivateKeyInfoRef::new(X25519_ALGORITHM, OctetStringRef::new(&scalar)?)
            .to_pem(Default::default())
    }
}

impl fmt::Debug for EncryptionKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "EncryptionKey(public_key: {})", self.public_key)
    }
}

/// Returns HPKE's encapsulated key and ciphertext, or `None` if `key` has small order.
pub(super) fn seal_message(
    key: &EncryptionPublicKey,
    info: &[u8],
    message: &[u8],
) -> Option<Vec<u8>> {
    let (encapsulated_key, ciphertext) =
        SUITE.seal(info, &[], message, &HpkePublicKey(key.0.to_vec())).ok()?;
    Some([encapsulated_key.0, ciphertext].concat())
}

/// The generator of AWS-LC detects a fork, so two processes never get the same bytes.
pub(crate) fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    aws_lc_rs::rand::fill(&mut secret).expect("the operating system provides entropy");
    secret
}
