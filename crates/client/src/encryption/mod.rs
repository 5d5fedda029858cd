//! Confidential payloads (`docs/confidentiality.md`). Validators see an ordinary payload.

mod decryption;
mod directory;
mod disclosure;
mod key;
mod payload;
mod retries;
#[cfg(test)]
mod tests;

use kiravale_types::governance::EncryptionPublicKey;

pub use self::decryption::DecryptionReport;
pub use self::directory::MAX_DIRECTORY_AGE;
pub(crate) use self::directory::{Directory, DirectoryCache, SelectedKeys};
pub use self::disclosure::Disclosure;
pub use self::key::EncryptionKey;
pub(crate) use self::key::generate_secret;
pub(crate) use self::payload::compute_payload_length;
pub use self::payload::{ContentKey, EncryptedPayload, EncryptionContext, encrypt_payload};

/// Why a record cannot be encrypted. It is then not sent.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum EncryptionError {
    #[error(
        "the sender has an encryption key, and the record has no `recipients`; name them, or set \
         `is_plain` to let every member read the payload"
    )]
    NoRecipients,
    #[error("the record has both `recipients` and `is_plain`, expected one of them")]
    PlainWithRecipients,
    #[error("recipient {0:?} is not the name of a member or an auditor")]
    UnknownRecipient(String),
    #[error("recipient {0:?} is the name of both a member and an auditor")]
    AmbiguousRecipient(String),
    #[error(
        "{0:?} has no registered encryption key; see `kiravale governance register-encryption-key`"
    )]
    MissingKey(String),
    #[error("the sender has no encryption key; configure that of its member")]
    NoSenderKey,
    #[error(
        "the sender's encryption keys lack the registered key {key} of its member {member:?}, without \
         which it could not recognize its own record in a retry"
    )]
    SenderKey { member: String, key: EncryptionPublicKey },
    #[error("encryption key {0} has small order")]
    InvalidKey(EncryptionPublicKey),
    #[error("the record has {0} recipients with its sender, expected 1 to 255")]
    RecipientCount(usize),
    #[error(
        "the payload has {plaintext_bytes} bytes, expected at most {max_bytes} for these recipients"
    )]
    PayloadLength { plaintext_bytes: usize, max_bytes: usize },
}

/// Why an encrypted payload has no plaintext for a reader. Its record is valid nevertheless.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DecryptionError {
    #[error("the payload is not encrypted")]
    NotEncrypted,
    #[error("the payload is encrypted, and none of the encryption keys is that of a recipient")]
    NotRecipient,
    #[error(
        "the payload does not decrypt: its sender built it wrongly, or copied it from another record"
    )]
    InvalidCiphertext,
    #[error("content_key is not the key that the record commits to")]
    WrongContentKey,
    #[error("the payload is encrypted, and the member of its signer is not proven")]
    UnknownMember,
}

/// Splits `text` at its commas into trimmed names. `\,` is a comma within a name.
pub fn parse_recipients(text: &str) -> Result<Vec<String>, String> {
    // No name has a control character.
    let escaped = text.replace("\\,", "\0");
    let names = Vec::from_iter(escaped.split(',').map(|name| name.trim().replace('\0', ",")));
    match names.iter().any(String::is_empty) {
        true => Err(format!("recipients is {text:?}, expected names separated by commas")),
        false => Ok(names),
    }
}
