//! One module per subcommand, and the arguments that several of them share.

pub mod audit;
pub mod backup;
pub mod checkpoint;
pub mod completions;
mod connection;
pub mod console;
pub mod demo;
pub mod describe;
pub mod devnet;
pub mod disclose;
pub mod doctor;
pub mod evidence;
pub mod export;
mod freshness;
pub mod gateway;
pub mod genesis;
pub mod get;
pub mod governance;
pub mod init;
pub mod keygen;
mod mode_reasons;
pub mod reconstruct_log;
#[cfg(test)]
mod requirement_tests;
pub mod run;
pub mod sign;
pub mod status;
pub mod storage_secret;
mod stored_history;
pub mod stream;
pub mod submit;
pub mod subscribe;
pub mod timeline;
pub mod token;
pub mod trust;
pub mod upgrade;
pub mod verify;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use kiravale_client::Consortium;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Committee, Genesis, ValidatorDescriptor, ValidatorSetHistory};

/// The `--genesis` and `--validator-sets` arguments.
#[derive(clap::Args)]
struct GenesisArgument {
    /// The ledger's genesis file
    #[arg(long, value_name = "FILE", env = "KIRAVALE_GENESIS")]
    genesis: PathBuf,
    /// The validator-set changes since genesis, which commands that call validators keep up to date
    /// [default: validator-sets.json beside the genesis file]
    #[arg(long, value_name = "FILE", env = "KIRAVALE_VALIDATOR_SETS")]
    validator_sets: Option<PathBuf>,
}

impl GenesisArgument {
    fn read_genesis(&self) -> Result<Genesis> {
        Ok(parse_text_file(&self.genesis, Genesis::from_json)?)
    }

    /// Reads the genesis file and the validator-set changes, if there are any.
    fn open_consortium(&self) -> Result<Arc<Consortium>> {
        let default_path = self.genesis.with_file_name(ValidatorSetHistory::FILE_NAME);
        let history_path = self.validator_sets.as_ref().unwrap_or(&default_path);
        Ok(Consortium::open(self.read_genesis()?, history_path)?)
    }
}

/// `index` is the value of `--validator`.
fn get_validator(committee: &Committee, index: u16) -> Result<&ValidatorDescriptor> {
    let member = committee.get_validators().get(usize::from(index)).with_context(|| {
        format!("--validator is {index}, expected 0 to {}", committee.get_size() - 1)
    })?;
    Ok(&member.validator)
}
