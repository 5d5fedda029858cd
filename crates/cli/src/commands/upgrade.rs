//! `kiravale upgrade`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_node::{prepare_upgrade, stage_binary, withdraw_binary};
use kiravale_types::governance::PROTOCOL_VERSION;

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Check a binary of a later validator protocol, and let the validator execute it at the activation
    Stage {
        /// The new binary, installed outside the data directory
        binary: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    /// Withdraw the staged binary, which postpones the activation
    Withdraw(Target),
    /// Print the validator protocol of this binary
    Protocol,
    /// What `stage` runs in the new binary
    #[command(hide = true)]
    Prepare(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The data directory of a validator or a replica, which may be running
    #[arg(long, value_name = "DIR", default_value = "/var/lib/kiravale")]
    data_directory: PathBuf,
}

pub fn run_upgrade(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Stage { binary, target } => {
            let protocol = stage_binary(&target.data_directory, binary)?.protocol;
            print_line(format_args!(
                "Staged validator protocol {protocol}. A running validator records that on the ledger \
                 within seconds; `kiravale status` shows it.\n\
                 It becomes active once every validator has staged it, and a quorum has approved: \
                 kiravale governance propose activate-protocol {protocol}"
            ))
        }
        Arguments::Withdraw(target) => print_line(match withdraw_binary(&target.data_directory)? {
            true => {
                "Withdrew the staged binary. It counts until the validator has recorded that; `kiravale status` shows it."
            }
            false => "No binary is staged.",
        }),
        Arguments::Protocol => print_line(PROTOCOL_VERSION),
        Arguments::Prepare(target) => prepare_upgrade(&target.data_directory),
    }
}
