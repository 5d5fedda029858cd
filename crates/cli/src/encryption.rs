//! The `--encryption-key` argument, and the plaintexts that it adds to JSON output.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result};
use bytes::Bytes;
use kiravale_client::encryption::{DecryptionError, DecryptionReport, EncryptedPayload};
use kiravale_client::{Consortium, EncryptionKey};
use kiravale_types::CommitCertificate;
use kiravale_types::governance::EncryptionPublicKey;
use kiravale_types::key_file::read_public_pem;

use crate::output::escape_text;

const MAX_PREVIEW_BYTES: usize = 200;

#[derive(clap::Args)]
pub struct EncryptionArguments {
    /// The private encryption key of your member or auditor. Repeat it for replaced keys
    #[arg(long, value_name = "FILE")]
    encryption_key: Vec<PathBuf>,
    /// A file may be a pipe, so it is read once.
    #[arg(skip)]
    keys: OnceLock<Vec<EncryptionKey>>,
}

/// The JSON of a certificate. It has further fields only if the record is encrypted and the user passed a key.
#[derive(serde::Serialize)]
pub struct DecryptedCertificate<'a> {
    #[serde(flatten)]
    pub certificate: &'a CommitCertificate,
    #[serde(flatten)]
    report: Option<DecryptionReport>,
}

impl EncryptionArguments {
    pub fn read_keys(&self) -> Result<Vec<EncryptionKey>> {
        if let Some(keys) = self.keys.get() {
            return Ok(keys.clone());
        }
        let keys = self.encryption_key.iter().map(|path| read_encryption_key(path));
        let keys = keys.collect::<Result<_, _>>()?;
        Ok(self.keys.get_or_init(|| keys).clone())
    }
}

/// The file may be protected by a password.
pub fn read_encryption_key(path: &Path) -> Result<EncryptionKey> {
    kiravale_keys::read_key_pem(path, EncryptionKey::from_pem)
}

/// `text` is a public key in hexadecimal, or the path of a public or private key file.
pub fn resolve_public_encryption_key(text: &str) -> Result<EncryptionPublicKey> {
    if let Ok(key) = text.parse() {
        return Ok(key);
    }
    let path = Path::new(text);
    // Only a private key must be unreadable for others. A pipe always is, and can be read only once.
    if path.is_file()
        && let Ok(Some(pem)) = read_public_pem(path)
        && !pem.contains("PRIVATE KEY")
    {
        return EncryptionKey::parse_public_key(&pem)
            .with_context(|| format!("cannot read key file {path:?}"));
    }
    kiravale_keys::read_key_pem(path, EncryptionKey::parse_public_key)
}

impl<'a> DecryptedCertificate<'a> {
    pub fn new(
        certificate: &'a CommitCertificate,
        consortium: &Consortium,
        keys: &[EncryptionKey],
    ) -> Self {
        match keys {
            [] => Self { certificate, report: None },
            _ => {
                Self::from_plaintext(certificate, consortium.decrypt_certificate(certificate, keys))
            }
        }
    }

    pub fn from_plaintext(
        certificate: &'a CommitCertificate,
        plaintext: Result<Bytes, DecryptionError>,
    ) -> Self {
        Self {
            certificate,
            report: DecryptionReport::new(&certificate.entry.request, || plaintext),
        }
    }

    /// Returns what a listing appends to the line of this record.
    pub fn format_suffix(&self) -> String {
        match &self.report {
            Some(DecryptionReport { plaintext: Some(text), .. }) => {
                let (preview, rest) = text.split_at(text.floor_char_boundary(MAX_PREVIEW_BYTES));
                format!(
                    "  decrypted: {}{}",
                    escape_text(preview),
                    if rest.is_empty() { "" } else { "..." }
                )
            }
            Some(report) => format!("  {}", report.encryption),
            None => EncryptedPayload::from_request(&self.certificate.entry.request)
                .map_or("", |_| "  encrypted")
                .to_owned(),
        }
    }
}
