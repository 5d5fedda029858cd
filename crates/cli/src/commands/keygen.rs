//! `kiravale keygen`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use kiravale_types::key_file::{read_key_file, write_key_file};
use kiravale_types::{PublicKey, SecretKey, VrfPublicKey};

use crate::output::{print_json, print_line, sync_parent_directory};

#[derive(clap::Args)]
pub struct Arguments {
    /// The private key file to create, with mode 0600
    key_file: PathBuf,
    /// Print the public keys of an existing key file instead of generating one
    #[arg(long)]
    show: bool,
    /// Print JSON instead of TOML
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct PublicKeys {
    public_key: PublicKey,
    /// Only a validator registers this key.
    vrf_key: VrfPublicKey,
}

pub fn generate_key(arguments: &Arguments) -> Result<()> {
    let path = &arguments.key_file;
    let key = if arguments.show {
        read_key_file(path)?
    } else {
        let key = SecretKey::generate();
        write_key_file(path, &key)
            .and_then(|()| sync_parent_directory(path))
            .with_context(|| format!("cannot create key file {path:?}"))?;
        key
    };
    let keys = PublicKeys { public_key: key.get_public_key(), vrf_key: key.get_vrf_public_key() };
    if arguments.json { print_json(&keys) } else { print_line(toml::to_string(&keys)?.trim_end()) }
}
