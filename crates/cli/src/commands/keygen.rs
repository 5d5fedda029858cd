//! `kiravale keygen`.

use anyhow::{Context, Result};
use kiravale_client::{EncryptionKey, Signer};
use kiravale_keys::{KeySource, PrivateKey};
use kiravale_types::key_file::write_key_file;
use kiravale_types::{PublicKey, SecretKey, VrfPublicKey};

use crate::encryption::read_encryption_key;
use crate::output::{print_json, print_line, sync_parent_directory};

#[derive(clap::Args)]
pub struct Arguments {
    /// The private key file to create, with mode 0600
    key_file: KeySource,
    /// An X25519 key for confidential payloads, instead of a signing key
    #[arg(long)]
    encryption: bool,
    /// Print the public keys of an existing key file or of a PKCS#11 URI instead of generating one
    #[arg(long)]
    show: bool,
    /// Print JSON instead of TOML
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct PublicKeys {
    public_key: PublicKey,
    /// Only a validator registers this key, so one in a token has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    vrf_key: Option<VrfPublicKey>,
}

pub fn generate_key(arguments: &Arguments) -> Result<()> {
    if arguments.encryption {
        return generate_encryption_key(arguments);
    }
    let key = if arguments.show {
        arguments.key_file.open_key()?
    } else {
        let path = arguments.key_file.get_path();
        let path = path.context("create a token's key with its own tools, and then pass --show")?;
        let key = SecretKey::generate();
        write_key_file(path, &key)
            .and_then(|()| sync_parent_directory(path))
            .with_context(|| format!("cannot create key file {path:?}"))?;
        PrivateKey::File(Box::new(key))
    };
    let vrf_key = match &key {
        PrivateKey::File(key) => Some(key.get_vrf_public_key()),
        PrivateKey::Token(_) => None,
    };
    let keys = PublicKeys { public_key: key.get_public_key(), vrf_key };
    if arguments.json { print_json(&keys) } else { print_line(toml::to_string(&keys)?.trim_end()) }
}

fn generate_encryption_key(arguments: &Arguments) -> Result<()> {
    let path = arguments.key_file.get_path().context("an encryption key must be a file")?;
    if !arguments.show {
        EncryptionKey::generate()
            .write_file(path)
            .and_then(|()| sync_parent_directory(path))
            .with_context(|| format!("cannot create key file {path:?}"))?;
    }
    let key = read_encryption_key(path)?.get_public_key();
    match arguments.json {
        true => print_json(&serde_json::json!({ "encryption_key": key })),
        false => print_line(format_args!("encryption_key = \"{key}\"")),
    }
}
