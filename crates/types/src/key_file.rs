//! Key files, as OpenSSL writes them: PKCS#8 PEM with mode 0600, and public keys in PEM.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use ed25519_zebra::SigningKey;
use ed25519_zebra::ed25519::pkcs8::{DecodePrivateKey, DecodePublicKey, PublicKeyBytes};

use crate::local_path::check_local_path;
use crate::{PublicKey, SecretKey};

const MAX_KEY_FILE_BYTES: u64 = 4096;

/// Writes `key` to a new file that only its owner can read. It fails if `path` exists.
pub fn write_key_file(path: &Path, key: &SecretKey) -> io::Result<()> {
    let pem = key.0.to_pkcs8_pem_v1(Default::default()).map_err(io::Error::other)?;
    write_private_pem(path, &pem)
}

/// Like [`write_key_file`], for a key of any algorithm.
pub fn write_private_pem(path: &Path, pem: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(pem.as_bytes())?;
    file.sync_all()
}

/// Reads a key file. It refuses a file that other users can access. The group may read one that is
/// read-only or has another owner, as secret stores provide them. An error names `path`.
pub fn read_key_file(path: &Path) -> io::Result<SecretKey> {
    read_private_pem(path).and_then(|pem| parse_key_pem(&pem)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot read key file {path:?}: {error}"))
    })
}

/// Returns the PEM block of a private key file, after the permission check of [`read_key_file`].
pub fn read_private_pem(path: &Path) -> io::Result<String> {
    check_local_path(path)?;
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let mode = metadata.mode() & 0o777;
    let is_provisioned = mode & 0o200 == 0 || metadata.uid() != rustix::process::geteuid().as_raw();
    if mode & if is_provisioned { 0o037 } else { 0o077 } != 0 {
        let message =
            format!("key file has mode {mode:04o}, expected 0600 or 0440; run `chmod 600` on it");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    read_pem(file, "PRIVATE KEY")
}

/// Parses the result of [`read_private_pem`].
pub fn parse_key_pem(pem: &str) -> io::Result<SecretKey> {
    SigningKey::from_pkcs8_pem(pem).map(SecretKey).map_err(|error| {
        let message = format!("expected an unencrypted Ed25519 key in PKCS#8 PEM format: {error}");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

/// Reads the output of `openssl pkey -pubout`. It returns `None` for a file of another kind.
pub fn read_public_key_file(path: &Path) -> io::Result<Option<PublicKey>> {
    let Some(pem) = read_public_pem(path)? else { return Ok(None) };
    PublicKeyBytes::from_public_key_pem(&pem).map(|key| Some(PublicKey(key.0))).map_err(|error| {
        let message = format!("expected an Ed25519 public key in PEM format: {error}");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

/// Like [`read_public_key_file`], for the PEM block of a key of any algorithm.
pub fn read_public_pem(path: &Path) -> io::Result<Option<String>> {
    check_local_path(path)?;
    let pem = read_pem(File::open(path)?, "PUBLIC KEY")?;
    Ok(pem.contains("-----BEGIN PUBLIC KEY-----").then_some(pem))
}

/// Returns the text up to the end of the block with `label`, without surrounding white space.
fn read_pem(file: File, label: &str) -> io::Result<String> {
    let text = io::read_to_string(file.take(MAX_KEY_FILE_BYTES))?;
    // `openssl genpkey -text` appends a description of the key.
    let pem = text.split_inclusive(&format!("-----END {label}-----")).next().unwrap_or_default();
    let lines = pem.trim_start_matches('\u{feff}').trim().lines().map(str::trim);
    Ok(lines.collect::<Vec<_>>().join("\n"))
}
