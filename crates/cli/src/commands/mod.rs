//! One module per subcommand, and the arguments that several of them share.

pub mod completions;
mod connection;
pub mod demo;
pub mod describe;
pub mod devnet;
pub mod genesis;
pub mod get;
pub mod init;
pub mod keygen;
pub mod reconstruct_log;
pub mod run;
pub mod sign;
pub mod status;
pub mod submit;
pub mod token;
pub mod verify;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Genesis, SecretKey};

/// The `--genesis` argument.
#[derive(clap::Args)]
struct GenesisArgument {
    /// The ledger's genesis file
    #[arg(long, value_name = "FILE", env = "KIRAVALE_GENESIS")]
    genesis: PathBuf,
}

impl GenesisArgument {
    fn read_genesis(&self) -> Result<Genesis> {
        Ok(parse_text_file(&self.genesis, Genesis::from_json)?)
    }
}

fn read_key(path: &Path) -> Result<SecretKey> {
    read_key_file(path).with_context(|| format!("cannot read key file {path:?}"))
}
