//! `kiravale init`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_node::{NodeConfig, init_data_directory};
use kiravale_types::text_file::parse_text_file;

use super::GenesisArgument;
use crate::output::{print_line, quote_path};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create. It must be absent or empty
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    #[command(flatten)]
    genesis: GenesisArgument,
    /// The validator's private key file. The key must never have voted on this ledger
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The initial settings (docs/operations.md)
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub fn initialize_validator(arguments: &Arguments) -> Result<()> {
    let genesis = arguments.genesis.read_genesis()?;
    let key = super::read_key(&arguments.key)?;
    let config = match &arguments.config {
        Some(path) => parse_text_file(path, NodeConfig::from_toml)?,
        None => NodeConfig::default(),
    };
    init_data_directory(&arguments.data_directory, &genesis, &key, &config)?;
    print_line(format_args!(
        "Initialized a validator of ledger {}\nStart it with: kiravale run --data-directory {}",
        genesis.compute_ledger_id(),
        quote_path(&arguments.data_directory)
    ))
}
