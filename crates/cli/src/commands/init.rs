//! `kiravale init`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use kiravale_node::{KeyPlacement, NodeConfig, init_data_directory_in_set};
use kiravale_types::SecretKey;
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;

use super::GenesisArgument;
use crate::output::{print_line, quote_path};

const PACKAGE_DATA_DIRECTORY: &str = "/var/lib/kiravale";
const PACKAGE_KEY_DIRECTORY: &str = "/etc/kiravale/keys";

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. It must be absent or empty
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    /// The validator's private key file. If the key has run before, the validator rejoins before it votes
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    key_directory: KeyDirectoryArgument,
    /// The initial settings (docs/operations.md)
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Accept a key that is in no known validator set. The validator joins once a quorum adds it
    #[arg(long)]
    join: bool,
    /// Create a read replica that serves at this address. --key is then an auditor's key
    #[arg(long, value_name = "IP:PORT", conflicts_with = "join")]
    replica: Option<SocketAddr>,
}

#[derive(clap::Args)]
pub struct KeyDirectoryArgument {
    /// Where a new data directory keeps its key, so that no snapshot of the data holds it, and a start refuses an outdated copy of the data [default: /etc/kiravale/keys for the package's /var/lib/kiravale, and otherwise the data directory]
    #[arg(long, value_name = "DIR", requires = "key")]
    key_directory: Option<PathBuf>,
}

impl KeyDirectoryArgument {
    pub fn place_key<'a>(&'a self, key: &'a SecretKey, data_path: &Path) -> KeyPlacement<'a> {
        let resolve_path =
            |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
        let package_directory = Some(Path::new(PACKAGE_KEY_DIRECTORY)).filter(|directory| {
            directory.is_dir()
                && resolve_path(data_path) == resolve_path(PACKAGE_DATA_DIRECTORY.as_ref())
        });
        KeyPlacement { key, key_directory: self.key_directory.as_deref().or(package_directory) }
    }
}

pub fn initialize_validator(arguments: &Arguments) -> Result<()> {
    let consortium = arguments.genesis.open_consortium()?;
    let (genesis, committee) = (consortium.get_genesis(), consortium.get_committee());
    let key = read_key_file(&arguments.key)?;
    let public_key = key.get_public_key();
    let mut config = match &arguments.config {
        Some(path) => parse_text_file(path, NodeConfig::from_toml)?,
        None => NodeConfig::default(),
    };
    if let Some(address) = arguments.replica {
        (config.is_replica, config.api_listen_address) = (true, Some(address));
    }
    let is_validator = committee.find_validator(&public_key).is_some();
    ensure!(
        !config.is_replica || !is_validator,
        "public key {public_key} is not an auditor's key, which a replica needs"
    );
    ensure!(
        is_validator || arguments.join || config.is_replica,
        "public key {public_key} is not the key of a validator; a new member needs --join"
    );
    let placement = arguments.key_directory.place_key(&key, &arguments.data_directory);
    let path = &arguments.data_directory;
    if let Some(counter_path) =
        init_data_directory_in_set(path, genesis, committee, placement, &config)?
    {
        print_line(format_args!(
            "{} shows earlier votes in this ledger, so the directory has no vote log. A key that has voted rejoins first.",
            quote_path(&counter_path)
        ))?;
    }
    print_line(format_args!(
        "Initialized a {} of ledger {}\nStart it with: kiravale run --data-directory {}",
        if config.is_replica { "replica" } else { "validator" },
        genesis.compute_ledger_id(),
        quote_path(path)
    ))
}
