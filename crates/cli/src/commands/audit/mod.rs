//! `kiravale audit`.

mod compare;
mod evidence_files;
mod follow;
mod verify;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Verify the ledger as it grows, cross-check the validators, and submit any evidence
    Follow(follow::Arguments),
    /// Find the first position at which validators differ
    Compare(compare::Arguments),
    /// Verify a stored ledger offline, and name its first bad position
    Verify(verify::Arguments),
}

pub fn run_audit(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Follow(arguments) => crate::run_async(follow::follow_ledger(arguments)),
        Arguments::Compare(arguments) => crate::run_async(compare::compare_validators(arguments)),
        Arguments::Verify(arguments) => verify::verify_history(arguments),
    }
}
