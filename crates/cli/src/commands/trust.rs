//! `kiravale ledger-id` and `kiravale trust-anchor`: what a client without an SDK needs from the
//! genesis file.

use anyhow::Result;
use kiravale_network::tls::build_trust_anchor;

use super::{GenesisArgument, get_validator};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct LedgerIdArguments {
    #[command(flatten)]
    genesis: GenesisArgument,
}

#[derive(clap::Args)]
pub struct AnchorArguments {
    #[command(flatten)]
    genesis: GenesisArgument,
    /// The index of the validator
    #[arg(long, value_name = "INDEX")]
    validator: u16,
}

pub fn print_ledger_id(arguments: &LedgerIdArguments) -> Result<()> {
    print_line(arguments.genesis.read_genesis()?.compute_ledger_id())
}

pub fn print_trust_anchor(arguments: &AnchorArguments) -> Result<()> {
    let committee = arguments.genesis.open_consortium()?.get_committee();
    let public_key = get_validator(&committee, arguments.validator)?.public_key;
    print_line(build_trust_anchor(public_key).trim_end())
}
