//! `kiravale reconstruct-log`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_node::reconstruct_vote_log;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a validator that has lost its vote log
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// A copy of the vote-log directory of each validator that kept its log; at least f + 1
    #[arg(long, value_name = "DIR", num_args = 1.., required = true)]
    donor_logs: Vec<PathBuf>,
    /// Confirm that every validator was stopped before the copies were made, and still is. Otherwise
    /// the ledger can fork (docs/runbooks.md)
    #[arg(long, required = true)]
    all_validators_stopped: bool,
}

pub fn reconstruct_log(arguments: &Arguments) -> Result<()> {
    kiravale_node::execute_activated_binary(&arguments.data_directory)?;
    reconstruct_vote_log(&arguments.data_directory, &arguments.donor_logs)?;
    print_line(format_args!(
        "Reconstructed the vote log. Start no validator until every member has finished this step."
    ))
}
