//! Key files that may be encrypted (PKCS#8 with PBES2).

use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kiravale_types::key_file::read_private_pem;
use pkcs8::der::pem::PemLabel;
use pkcs8::{EncryptedPrivateKeyInfoRef, LineEnding, PrivateKeyInfoRef, SecretDocument};
use zeroize::Zeroizing;

use crate::KeySource;
use crate::secret::read_passwords;

/// Reads a private key file, decrypts it if it is encrypted, and passes its PEM text to `parse_pem`.
pub fn read_key_pem<T>(path: &Path, parse_pem: impl FnOnce(&str) -> io::Result<T>) -> Result<T> {
    let source = KeySource::from(path.as_os_str().to_owned());
    ensure!(source.get_path().is_some(), "{source} is a PKCS#11 URI, expected a key file");
    let key = read_decrypted_pem(path).and_then(|pem| Ok(parse_pem(&pem)?));
    key.with_context(|| format!("cannot read key file {path:?}"))
}

fn read_decrypted_pem(path: &Path) -> Result<Zeroizing<String>> {
    let pem = Zeroizing::new(read_private_pem(path)?);
    if !pem.contains(EncryptedPrivateKeyInfoRef::PEM_LABEL) {
        return Ok(pem);
    }
    let (_, document) = SecretDocument::from_pem(&pem)?;
    let encrypted_key: EncryptedPrivateKeyInfoRef =
        document.decode_msg().context("expected encryption with PBES2, as by `openssl pkcs8`")?;
    let key = read_passwords(path)?.iter().find_map(|it| encrypted_key.decrypt(it.as_bytes()).ok());
    let key = key.context("the password is wrong")?;
    Ok(key.to_pem(PrivateKeyInfoRef::PEM_LABEL, LineEnding::LF)?)
}
